// A poll's shared page in any language but English. It has every figure and warning of the English one, but not its charts and margins.

import { closesMsOf, movesOf, nameOf, rollSizeOf } from "../../module/records.js";
import { shutOutOf } from "../../module/seal.js";
import { facts, h, notice, quoted } from "../common/dom.js";
import { figuresOf, verdictOf } from "../common/outcome.js";
import { canSay, say, sayDate, sayNumber } from "../common/say.js";
import { warningOf } from "../vote/warning.js";
import { matrix } from "./charts.js";
import { technically } from "./live.js";
import { card } from "./parts.js";
import { endedEarly, groupLabel } from "./words.js";

/** @import { QuestionResult, Result } from "../../module/quorumglass.js" */
/** @typedef {Record<string, any> & {requested: any, moves: any}} Job */
/** @typedef {{finding?: "checking" | "passed" | "refused" | "unfinished", why?: string}} Check */

/** @param {Job} job */
export function timeOf(job) {
  return endedEarly(job) ? sayDate(Number(job.final.timeMs)) : `${say(job.sealed ? "share.closed" : "poll.closes")}: ${sayDate(closesMsOf(job))}`;
}

/** @param {Job} job */
function whyFailed({ final, requested, sealed }) {
  const name = nameOf(final.failure);
  if (name === "Cancelled" && requested.spec.maySetAside && sealed) return say("failed.setAside");
  if (name === "TooFewBallots" && requested.spec.paper) return say("failed.tooFewOnline");
  return say(canSay(`failed.${name}`) ? `failed.${name}` : "failed.network");
}

/** @param {Job} job */
function movesCard(job) {
  const lines = movesOf(job).map((/** @type {Record<string, number>} */ { atMs, fromMs, toMs }) => h("li", say("share.move", { at: sayDate(atMs), from: sayDate(fromMs), to: sayDate(toMs) })));
  return lines.length > 0 && notice("plain", say("share.moved"), h("ul", lines));
}

/** What a question's one figure for each option leaves out. @param {QuestionResult} question */
function tablesOf({ options, stages, quota, steps }) {
  if (stages) {
    const total = (/** @type {any} */ row, /** @type {number} */ stage) => sayNumber(Math.round(100 * Number(stages[stage][options.indexOf(row)])) / 100);
    return matrix(say("share.stages", { quota: Number(quota) }), stages.map((_, stage) => say("share.stage", { number: stage + 1 })), options, total);
  }
  const given = (/** @type {{counts: number[]}} */ { counts }, /** @type {number} */ step) => sayNumber(counts[step]);
  return steps && matrix(say("share.steps"), steps.map(quoted), options.map((row) => ({ ...row, option: row.option || "–" })), given);
}

/** @type {(questions: QuestionResult[], verdict?: (question: QuestionResult) => unknown) => HTMLElement[]} */
const answersOf = (questions, verdict) => questions.map((question) => h("div.stack.tight", question.text && h("h3", quoted(question.text)), verdict?.(question), figuresOf(question), tablesOf(question)));

/** @param {Result} result */
function groupsCard({ groups }) {
  return groups && card(say("share.groups"), null, groups.map(({ breakdown, group, ballots, questions }) => h("details",
    h("summary", quoted(groupLabel(breakdown, group)), h("span.muted", " · ", say("share.votes", { ballots }))),
    h("div.stack", questions ? answersOf(questions) : h("p.muted", say("share.withheld"))))));
}

const tones = { checking: "busy", passed: "good", refused: "bad", unfinished: "warn" };

/** @type {(job: Job, result: Result | undefined, check: Check, verify: () => void) => unknown} */
export function translatedOutcome(job, result, { finding, why }, verify) {
  const shutOut = job.sealed && shutOutOf(job);
  if (job.final?.failure) return [notice("bad", say("failed"), whyFailed(job)), shutOut && notice("warn", warningOf(shutOut)), movesCard(job)];
  const ballots = job.turnout?.ballots ?? 0;
  const opensMs = Number(job.requested.spec.opensMs);
  if (!job.final) return [notice("busy", say("share.noResult"), say("result.turnout", { ballots, voters: Math.max(rollSizeOf(job), ballots) })), opensMs > Date.now() && notice("plain", say("poll.opens", { date: sayDate(opensMs) })), movesCard(job)];
  if (!result) return notice("busy", say(job.isLocked ? "locked" : "counting"));
  return [
    card(say(result.online_only ? "result.online" : "result"), h("span.muted", say("result.turnout", result), result.weight !== result.ballots && [" ", say("result.weighted", result)]),
      result.quorum_met === false && notice("warn", say("result.noQuorum")),
      result.online_only && notice("warn", say("result.onlineOnly")),
      (result.shut_out || result.full) && notice("warn", warningOf(result.shut_out, result.full)),
      h("div.stack", { id: "answers" }, answersOf(result.questions, (question) => verdictOf(question, result.quorum_met))),
      result.quorum !== undefined && facts([say("share.quorum"), sayNumber(result.quorum)]),
      movesCard(job)),
    groupsCard(result),
    card(say("share.right"), h("button.primary", { id: "verify", onclick: verify }, say("share.verify")),
      h("div", { id: "verdict", role: "status" }, finding && notice(tones[finding], say(`share.${finding}`), finding === "passed" && say("share.passed.text"), why && h("div", { lang: "en", dir: "ltr" }, technically(why))))),
  ];
}
