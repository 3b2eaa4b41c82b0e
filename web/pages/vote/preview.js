// A draft poll as a voter would see it, up to the point of casting.

import { Presentation } from "../../module/presentation.js";
import { describe, groupsOfCell } from "../../module/records.js";
import { answersOf, newDraft } from "../form/form.js";
import { startFrame } from "./frame.js";
import * as screens from "./screens.js";
import { present, shown } from "./texts.js";

export function preview(spec, details) {
  const poll = { ...describe(spec), groupsOf: ({ group }) => groupsOfCell(spec, group), weightOf: () => 1, isPreview: true };
  const draft = newDraft(poll);
  const review = () => screens.review(poll, answersOf(poll.questions, draft), null, { change: ask });
  const fetchDetails = details?.options && (async () => shown(poll).details);
  const ask = () => screens.questions(poll, { weight: 1, group: 0 }, draft, { onChange() {}, onSubmit: review, fetchDetails });
  startFrame();
  present(poll.id, new Presentation(spec, details ?? {}));
  ask();
}
