// A complete poll's result: the charts, the groups, the files, and the check in the browser.

import { fromBase64 } from "../../module/bytes.js";
import { decode } from "../../module/log/wire.js";
import { Refusal } from "../../module/refusal.js";
import { releaseFrom, resultOf } from "../../module/result.js";
import { fetchToOpen, isOpenAlready } from "../../module/tally/open.js";
import { download, h, notice, quoted } from "../common/dom.js";
import { chart } from "./charts.js";
import { check } from "./check.js";
import { csvOf } from "./csv.js";
import { number } from "./format.js";
import { hasFates, headlineOf } from "./headline.js";
import { ask, genesis } from "./live.js";
import { card } from "./parts.js";
import { movesNoticeOf } from "./schedule.js";
import { fullNotice, shutOutNotice } from "./seal.js";
import { groupLabel } from "./words.js";

const checking = () => notice("busy", "Checking", "Fetching the proofs.");

/** Returns the result of a poll, if it is complete and not locked. It takes the gateway's word for the record. */
export async function fetchResult(job) {
  if (!job.final || job.final.failure) return undefined;
  try {
    const release = job.requested.spec.lockKey && (await releaseFrom(ask, unchecked, job));
    const open = await fetchToOpen(job, isOpenAlready(job) ? undefined : (await genesis()).profile, ask, release);
    return await resultOf(job, await open());
  } catch (error) {
    job.isLocked = error instanceof Refusal && error.reason === "Locked";
    if (!job.isLocked) throw error;
    return undefined;
  }
}

/** Reads a release's leaf on the gateway's word, like the record. The result's button checks both. */
const unchecked = { releaseHash: (_, { proof }) => decode("Event", fromBase64(proof.leaves[0].data)).unlocked.releaseHash };

export const lockedNotice = () => notice("warn", "The result is locked", "The votes have been counted. Only the organiser can read the result, until they release it.");

export function quorumNotice({ quorum, quorum_met, weight, online_only }) {
  if (online_only) return notice("warn", "These are only the online votes", "They do not show who won. The organiser adds those on paper, and declares the result, which this page does not get.");
  if (quorum === undefined) return null;
  const figures = `It needed ${number(quorum)}, and had ${number(weight)}. The quorum was fixed at the launch.`;
  return quorum_met ? h("p.muted.small", `The quorum was met. ${figures}`) : notice("warn", "The quorum was not met, so nothing is decided", figures);
}

function verdictOn(question, { quorum_met }) {
  if (!hasFates(question)) return null;
  const { lines, note } = headlineOf(question, 1, quorum_met);
  return [h("p.description", h("strong", quoted(lines.join("\n")))), note && h("p.small", quoted(note))];
}

export function resultCard(job, view, draw) {
  // A gateway may log its note at any time, so once there is a checked result, that is shown.
  const counted = view.proven ?? job.result;
  const result = view.presentation?.resultIn(counted) ?? counted;
  const name = `poll-${result.poll}-result`;
  const onclick = async () => {
    if (view.verdict === checking) return;
    view.verdict = checking;
    draw();
    Object.assign(view, await check(Number(location.pathname.split("/").pop()), counted, job));
    draw();
  };
  const actions = h("div.actions",
    h("button", { id: "csv", onclick: () => download(`${name}.csv`, "text/csv", csvOf(result)) }, "CSV"),
    h("button", { id: "json", onclick: () => download(`${name}.json`, "application/json", JSON.stringify(result, null, 2)) }, "JSON"),
    h("button.primary", { id: "verify", onclick }, "Check in this browser"),
  );
  const shown = result.groups?.[view.group] ?? result;
  return card(result.online_only ? "Online votes" : "Result", actions,
    h("div", { id: "verdict", role: "status" }, view.verdict?.()),
    quorumNotice(result),
    fullNotice(result),
    shutOutNotice(result.shut_out, result),
    movesNoticeOf(result),
    result.groups && groupChoice(result, view, draw),
    shown.weight !== shown.ballots && !shown.withheld && h("p.muted.small", `Votes are weighted: these ${number(shown.ballots)} ballots weigh ${number(shown.weight)}.`),
    shown.withheld
      ? withheldNote()
      : shown.questions.map((question) => chart(question, shown.weight, view, draw, verdictOn(question, result))),
  );
}

export const withheldNote = () => h("p.empty",
  "This group's result was never decrypted. Either it had too few votes to keep each secret, or another group had, ",
  "whose votes could otherwise be found by subtraction. Its votes still count in everyone's result.");

export function groupChoice(result, view, draw) {
  const choice = (label, { ballots, withheld }, group) => {
    const onclick = () => {
      view.group = group;
      draw();
    };
    return h("button", { onclick, "aria-pressed": String(view.group === group) }, label, h("span.muted", number(ballots), withheld && ", withheld"));
  };
  return h("div.filters", { role: "group", "aria-label": "Whose result, and how many voted" },
    choice("Everyone", result, undefined),
    result.groups.map((group, i) => choice(quoted(groupLabel(group.breakdown, group.group)), group, i)),
  );
}
