// A draft poll as a voter would see it, up to the point of casting.

import { describe, groupsOfCell } from "../../module/records.js";
import { answersOf, newDraft } from "../form/form.js";
import { startFrame } from "./frame.js";
import * as screens from "./screens.js";

export function preview(spec) {
  const poll = { ...describe(spec), groupsOf: ({ group }) => groupsOfCell(spec, group), isPreview: true };
  const draft = newDraft(poll);
  const review = () => screens.review(poll, answersOf(poll.questions, draft), null, { change: ask });
  const ask = () => screens.questions(poll, { weight: 1, group: 0 }, draft, { onChange() {}, onSubmit: review });
  startFrame();
  ask();
}
