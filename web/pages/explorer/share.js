// A poll's page for its voters and the public: the answer, and nothing of the machinery.

import { closesMsOf, movesOf, nameOf, rollSizeOf } from "../../module/records.js";
import { shutOutOf } from "../../module/seal.js";
import { h, notice, patch, quoted } from "../common/dom.js";
import { answersCard, breakdown } from "./answers.js";
import { check } from "./check.js";
import { count, date, number } from "./format.js";
import { keepFresh, readerOf } from "./live.js";
import { card } from "./parts.js";
import { notesOn } from "./poll.js";
import { fetchResult, lockedNotice } from "./result.js";
import { movesNotice, openingNotice } from "./schedule.js";
import { shutOutNotice } from "./seal.js";
import { explainFailure, titleOf } from "./words.js";

export function sharePage(main, id) {
  document.body.classList.add("shared");
  const read = readerOf(id);
  keepFresh(main, 5000, async () => {
    const job = await read();
    if (job.sealed?.holds?.some(({ release }) => !release)) job.notes = await notesOn(id);
    const view = {};
    const draw = () => patch(main, shareView(job, view, draw));
    document.title = titleOf(job.id, job.requested.spec.title);
    if (!job.requested.spec.lockKey) draw(); // or "Counting" would flash up at each look for the release
    job.result = await fetchResult(job);
    draw();
    return !job.final || Boolean(job.isLocked);
  });
}

function shareView(job, view, draw) {
  const [{ title, organiser }, closesMs] = [job.requested.spec, closesMsOf(job)];
  const revoked = !job.requested.spec.roll && job.roll?.revoked; // a standing roll counts those of all its polls
  return [
    h("div.heading",
      h("h1", quoted(titleOf(job.id, title))),
      h("p.muted", organiser && [quoted(organiser), " · "], job.final && !job.sealed ? `Ended ${date(job.final.timeMs)}` : `${job.sealed ? "Closed" : "Closes"} ${date(closesMs)}`)),
    outcome(job, view, draw),
    !job.sealed && !job.final && openingNotice(job.requested.spec, closesMs),
    !job.result && movesNotice(movesOf(job)),
    h("p.muted.small", revoked && `The organiser revoked ${count(revoked, "link")} before use. `, h("a", { href: `/polls/${Number(job.id)}` }, "The poll's technical record")),
  ];
}

const checking = () => notice("busy", "Checking", "Fetching the proofs.");

function outcome(job, view, draw) {
  if (job.final?.failure) return [notice("bad", "This poll has no result", explainFailure(nameOf(job.final.failure), job)), job.sealed && shutOutNotice(shutOutOf(job))];
  if (!job.final) return notice("busy", "No result yet", `So far ${number(job.turnout?.ballots)} of ${number(Math.max(rollSizeOf(job), job.turnout?.ballots ?? 0))} have voted. The votes stay encrypted until the close.`);
  if (job.isLocked) return lockedNotice();
  if (!job.result) return notice("busy", "Counting", "This browser is working out the result. A large poll takes some seconds.");
  const result = view.proven ?? job.result;
  const onclick = async () => {
    if (view.verdict === checking) return;
    Object.assign(view, { verdict: checking, plainVerdict: undefined });
    draw();
    Object.assign(view, await check(Number(location.pathname.split("/").pop()), result, job));
    draw();
  };
  return [
    answersCard(result, job.requested.spec.questions),
    breakdown(result, view, draw),
    card("Is this right?", h("button.primary", { id: "verify", onclick }, "Verify in this browser"),
      !view.verdict && h("p.muted.small", "The count comes with proofs. Your own browser can check them in a few seconds."),
      h("div", { id: "verdict", role: "status" }, (view.plainVerdict ?? view.verdict)?.())),
  ];
}
