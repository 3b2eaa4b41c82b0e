// Says in which contests a member's paper counts: those that would have taken their online ballot, each at its own close.

import { firstRollFrom, laterRollFrom } from "../net/rolls.js";
import { meetsLimits } from "../records.js";
import { Refusal } from "../refusal.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Roll } from "../net/rolls.js" */
/** @import { Job, Voter } from "./paper.js" */
/** @import { Writer } from "./writer.js" */
/**
 * @typedef {{cell: number, weight: number} | undefined} Standing what a member was at one close, or nothing if they were none
 * @typedef {{serial: number, standings: Standing[]}} Sender with a standing for each contest that takes paper
 */

/** @type {(job: Job, standing: Standing) => boolean} */
const admits = ({ requested: { spec } }, standing) => standing !== undefined && meetsLimits(spec.electorate?.limits, spec.breakdowns, standing.cell);

/** @type {(sender: Sender, contests: Job[]) => Job[]} */
export const countsIn = ({ standings }, contests) => contests.filter((job, i) => admits(job, standings[i]));

/** Whether every contest that was ever on their ballot had ceased to be, or was not yet, at its close. @type {(sender: Sender, contests: Job[]) => boolean} */
export const missedEveryClose = (sender, contests) => countsIn(sender, contests).length === 0 && contests.some((job) => sender.standings.some((standing) => admits(job, standing)));

/**
 * Lays out members as a return has them: each as in the first contest that admits them, and again for each close at which they were otherwise.
 * @type {(senders: Sender[], contests: Job[]) => {struckOff: Voter[], atClose: Voter[][]}}
 */
export function strike(senders, contests) {
  const atClose = contests.map(() => /** @type {Voter[]} */ ([]));
  const struckOff = [...senders].sort((a, b) => a.serial - b.serial).map(({ serial, standings }) => {
    const main = standings.find((standing, i) => admits(contests[i], standing)) ?? standings.filter(Boolean).at(-1);
    const voterOf = (/** @type {Standing} */ standing) => ({ serial, cell: standing?.cell ?? 0, weight: String(standing?.weight ?? 0) });
    for (const [i, standing] of standings.entries()) if (standing?.cell !== main?.cell || standing?.weight !== main?.weight) atClose[i].push(voterOf(standing));
    return voterOf(main);
  });
  return { struckOff, atClose };
}

/** Gives a roll as it was at each contest's close. @type {(writer: Writer, contests: Job[], options?: Retrying) => Promise<Roll[]>} */
export async function rollsAtClose(writer, contests, options) {
  const { evidence } = writer.network;
  const revisions = contests.map(({ final }) => Number(final.roll.revision ?? 0));
  /** @type {Map<number, Roll>} */
  const rolls = new Map();
  let roll = await writer.read((call) => firstRollFrom(call, evidence, Number(contests[0].requested.spec.roll)), options);
  for (const revision of [...new Set(revisions)].sort((a, b) => a - b)) {
    const earlier = roll;
    roll = await writer.read((call) => laterRollFrom(call, evidence, earlier, revision), options);
    rolls.set(revision, roll);
  }
  return revisions.map((revision) => /** @type {Roll} */ (rolls.get(revision)));
}

/** @type {(roll: Roll, serial: number) => boolean} */
export const isMember = ({ size, generations }, serial) => serial < size && (generations.get(serial) ?? 0) % 2 ** 16 !== 2 ** 16 - 1;

/** @param {number} place */
export const notAMember = (place) => new Refusal("Ineligible", `place ${place} had no member at the close, so its paper must be set aside`);

/** @param {number[]} places */
export function checkOnceEach(places) {
  if (new Set(places).size < places.length) throw new RangeError("a place is there twice, and only one of its papers may count");
}
