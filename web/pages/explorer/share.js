// A poll's page for its voters and the public: the answer, and nothing of the machinery.

import { closesMsOf, movesOf, nameOf, rollSizeOf } from "../../module/records.js";
import { shutOutOf } from "../../module/seal.js";
import { h, notice, patch, quoted } from "../common/dom.js";
import { say } from "../common/say.js";
import { answersCard, breakdown } from "./answers.js";
import { check } from "./check.js";
import { count, date, number } from "./format.js";
import { keepFresh, readerOf } from "./live.js";
import { card } from "./parts.js";
import { notesOn } from "./poll.js";
import { Reader } from "./reader.js";
import { fetchResult, lockedNotice } from "./result.js";
import { movesNotice, openingNotice } from "./schedule.js";
import { shutOutNotice } from "./seal.js";
import { timeOf, translatedOutcome } from "./translated.js";
import { endedEarly, explainFailure, titleOf } from "./words.js";

export function sharePage(main, id) {
  document.body.classList.add("shared");
  const read = readerOf(id);
  let draw;
  const reader = new Reader(() => draw?.());
  const spoken = reader.speak();
  keepFresh(main, 5000, async () => {
    const [job] = await Promise.all([read(), spoken]);
    reader.learn(job.requested.spec);
    if (job.sealed?.holds?.some(({ release }) => !release)) job.notes = await notesOn(id);
    const view = {};
    draw = () => patch(main, shareView(job, view, draw, reader));
    if (!job.requested.spec.lockKey) draw(); // or "Counting" would flash up at each look for the release
    job.result = await fetchResult(job);
    draw();
    return !job.final || Boolean(job.isLocked);
  });
}

function shareView(job, view, draw, reader) {
  const [{ title, organiser, logo }, closesMs] = [reader.textsOf(job.requested.spec), closesMsOf(job)];
  const counted = view.proven ?? job.result;
  const result = counted && reader.resultOf(counted);
  const verify = async () => {
    if (view.verdict === checking) return;
    Object.assign(view, { finding: "checking", why: undefined, verdict: checking, plainVerdict: undefined });
    draw();
    Object.assign(view, await check(Number(location.pathname.split("/").pop()), counted, job, reader.presentation));
    draw();
  };
  const heading = (when) => h("div.heading", logo && h("img.logo", { src: logo, alt: true }), h("h1", quoted(titleOf(job.id, title))), h("p.muted", organiser && [quoted(organiser), " · "], when));
  const record = (words) => h("a", { href: `/polls/${Number(job.id)}` }, words);
  document.title = titleOf(job.id, title);
  if (!reader.isEnglish) return [heading(timeOf(job)), translatedOutcome(job, result, view, verify), h("p.muted.small", record(say("share.record")))];
  const revoked = !job.requested.spec.roll && job.roll?.revoked; // a standing roll counts those of all its polls
  return [
    heading(endedEarly(job) ? `Ended ${date(job.final.timeMs)}` : `${job.sealed ? "Closed" : "Closes"} ${date(closesMs)}`),
    outcome(job, result, view, draw, verify),
    !job.sealed && !job.final && openingNotice(job.requested.spec, closesMs),
    !job.result && movesNotice(movesOf(job)),
    h("p.muted.small", revoked && `The organiser revoked ${count(revoked, "link")} before use. `, record("The poll's technical record")),
  ];
}

const checking = () => notice("busy", "Checking", "Fetching the proofs.");

function outcome(job, result, view, draw, verify) {
  if (job.final?.failure) return [notice("bad", "This poll has no result", explainFailure(nameOf(job.final.failure), job)), job.sealed && shutOutNotice(shutOutOf(job))];
  if (!job.final) return notice("busy", "No result yet", `So far ${number(job.turnout?.ballots)} of ${number(Math.max(rollSizeOf(job), job.turnout?.ballots ?? 0))} have voted. The votes stay encrypted until the close.`);
  if (job.isLocked) return lockedNotice();
  if (!job.result) return notice("busy", "Counting", "This browser is working out the result. A large poll takes some seconds.");
  return [
    answersCard(result, job.requested.spec.questions),
    breakdown(result, view, draw),
    card("Is this right?", h("button.primary", { id: "verify", onclick: verify }, "Verify in this browser"),
      !view.verdict && h("p.muted.small", "The count comes with proofs. Your own browser can check them in a few seconds."),
      h("div", { id: "verdict", role: "status" }, (view.plainVerdict ?? view.verdict)?.())),
  ];
}
