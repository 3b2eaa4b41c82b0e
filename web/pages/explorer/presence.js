// Which members of a poll's committee are still there to decrypt it.

import { notice } from "../common/dom.js";
import { count } from "./format.js";
import { ask, latestEveryMs } from "./live.js";

/**
 * @typedef {object} Job the parts of a poll's record that bear on this
 * @property {{spec: {committee: number, threshold: number}}} requested
 * @property {{committee: {operator: string}[]}} [drawn]
 * @property {number[]} [lost] the members that have lost their keys
 * @property {number[]} [away] those that the ledger does not hear from, if the page knows
 * @property {{member: number}[]} [shares]
 * @property {object} [final]
 */

/** @param {Job} job */
export function needsMembers(job) {
  return Boolean(job.drawn) && !job.final && (job.shares?.length ?? 0) < job.requested.spec.threshold;
}

/**
 * Returns a function that gives the members that were last found away, or undefined if that is not known.
 * It takes a call for each member, so it asks seldom, and the page does not wait for it.
 * @returns {(job: Job) => number[] | undefined}
 */
export function awayReader() {
  /** @type {number[] | undefined} */
  let away;
  let askedAt = -Infinity;
  return (job) => {
    if (!needsMembers(job)) return undefined;
    if (performance.now() - askedAt >= latestEveryMs) {
      askedAt = performance.now();
      askWhoIsAway(job).catch(() => undefined).then((found) => (away = found));
    }
    return away?.filter((member) => !job.lost?.includes(member) && !job.shares?.some((share) => share.member === member));
  };
}

/** @param {Job} job */
async function askWhoIsAway({ drawn }) {
  const answers = await Promise.all(drawn?.committee.map(({ operator }) => ask("GetOperator", { identity: operator })) ?? []);
  return answers.flatMap(({ operator }, i) => (operator.away ? [i + 1] : []));
}

/** @param {Job} job */
export function presentIn({ requested, lost = [], away = [] }) {
  return requested.spec.committee - lost.length - away.length;
}

/**
 * Warns once half of the spare members are missing. records.Presence has the same rule.
 * @param {Job} job
 */
export function presenceNotice(job) {
  const { committee, threshold } = job.requested.spec;
  const [present, lost, spare] = [presentIn(job), job.lost?.length ?? 0, committee - threshold];
  if (!needsMembers(job) || present === committee || 2 * (committee - present) < spare) return null;
  if (lost > spare) return notice("bad", `${count(lost, "member")} can no longer decrypt`, "That leaves too few. This poll will fail.");
  const title = job.away?.length ? `Only ${present} of ${committee} members ${present === 1 ? "is" : "are"} present` : `${count(lost, "member")} can no longer decrypt`;
  if (present < threshold) return notice("bad", title, `It takes ${threshold} to decrypt. Unless enough come back with their keys, this poll will have no result.`);
  return notice("warn", title, `This poll will fail if it loses ${count(present - threshold + 1, "more member")}.`);
}
