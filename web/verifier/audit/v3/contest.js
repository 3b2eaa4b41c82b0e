// "Contests" in docs/formats-3.md.
import { need } from "../../bytes.js";
import { requiring } from "../report.js";

/** @import { Message } from "../../log/types.js" */
/** @import { Poll } from "../poll.js" */

const rule = requiring("broken rule");

/** @param {(number | bigint)[]} list */
export const rises = (list) => list.every((item, i) => i === 0 || item > list[i - 1]);

/**
 * Says whether some limits name groups that a roll has, in order.
 * @type {(limits: Message<"Limit">[], breakdowns: Message<"Breakdown">[]) => boolean}
 */
export function areLimits(limits, breakdowns) {
  const namesGroups = (/** @type {Message<"Limit">} */ { breakdown, groups }) => rises(groups) && groups[groups.length - 1] < breakdowns[breakdown]?.groups.length;
  return rises(limits.map(({ breakdown }) => breakdown)) && limits.every(namesGroups);
}

/** @param {Message<"JobSpec">} spec */
export function checkContest({ electorate, roll, maxVoters, breakdowns }) {
  if (!electorate) return;
  need(roll && electorate.size >= 1 && electorate.size <= maxVoters, "its electorate has no standing roll, or a size that it has no room for");
  need(electorate.limits.length > 0 && areLimits(electorate.limits, breakdowns), "its electorate does not name groups of its roll");
}

/** @type {(spec: Message<"JobSpec">, cell: number) => boolean} */
export function inElectorate({ electorate, breakdowns }, cell) {
  return (electorate?.limits ?? []).every(({ breakdown, groups }) => {
    const stride = breakdowns.slice(0, breakdown).reduce((cells, earlier) => cells * earlier.groups.length, 1);
    return groups.includes(Math.floor(cell / stride) % breakdowns[breakdown].groups.length);
  });
}

/**
 * Gives the registrar's last word on how many a contest admits.
 * @param {Poll} poll
 * @returns {{size: number, rollRevision: bigint, timeMs?: bigint}}
 */
export const electorateOf = ({ spec, record }) => record.final.roll?.electorate ?? { size: spec.electorate?.size ?? 0, rollRevision: spec.rollRevision };

/** @param {Poll} poll */
export function checkElectorate(poll) {
  const { spec, record } = poll;
  const { roll } = record.final;
  rule(electorateOf(poll).size <= (roll?.size ?? 0), "the contest has more voters than its roll");
  rule(poll.votersLeft <= (roll?.electorate?.size ?? 0), "the contest has more voters left than its size");
  if (!roll?.electorate) return;
  const { timeMs, rollRevision, size } = roll.electorate;
  rule(spec.electorate && record.sealed && timeMs >= record.keyed.timeMs && timeMs < poll.closesMs, "an electorate was set while there was no open contest");
  rule(rollRevision > spec.rollRevision && rollRevision <= roll.revision && size >= spec.electorate.size, "the later electorate is of the wrong revision, or is smaller");
}

/**
 * No more were moved out of a contest than had their links ended before they had voted in it.
 * @type {(poll: Poll, changes: {guarded: boolean, rollChanged: {revision: bigint, generations: unknown[]}}[]) => void}
 */
export function checkVotersLeft(poll, changes) {
  const { size, rollRevision } = electorateOf(poll);
  const ending = changes.filter(({ guarded, rollChanged }) => guarded && rollChanged.revision <= rollRevision);
  const ended = ending.reduce((sum, { rollChanged }) => sum + rollChanged.generations.length, 0);
  rule(poll.votersLeft === 0 || poll.votersLeft + ended >= size, "more were moved out of the contest than had their links ended");
}

/**
 * Says whether each voter of a contest may have voted by some time. Until its last size was given, only the first is known.
 * @type {(poll: Poll, then: {timeMs: bigint, revision: bigint, ballots: number}) => boolean}
 */
export function allOfContestVoted(poll, { timeMs, revision, ballots }) {
  const last = electorateOf(poll);
  if (last.timeMs !== undefined && last.timeMs >= timeMs) return ballots >= poll.spec.electorate.size;
  return last.rollRevision === revision && ballots >= last.size;
}
