// Sizes a committee, as internal/net/client/organising/committee.go does.

import { hearTwo } from "../net/second.js";

/** @import { Call, Evidence } from "../net/rolls.js" */

/** The default committees, and how many operators must be present for each. The last is only for a long poll. */
const [small, usual, lasting] = [{ seats: 11, operators: 0 }, { seats: 21, operators: 30 }, { seats: 31, operators: 45 }];
const [minuteMs, weekMs] = [60_000, 7 * 86_400_000];
const [mostListed, atOnce] = [1000, 3];
const proofWaitMs = 15_000;

/** @typedef {{committee?: number, threshold?: number, closesMs: number, latestCloseMs?: number}} Plan */

/** Whether a poll closes in over a week, or may be extended further than a week's poll may by default. @param {Plan} plan */
const isLong = ({ closesMs, latestCloseMs = 0 }) => closesMs - Date.now() > weekMs || latestCloseMs - Date.now() > 2 * weekMs;

/** @param {Plan} plan */
export function defaultDecryptWindowMs(plan) {
  const half = Math.round((plan.closesMs - Date.now()) / 2 / minuteMs);
  return (isLong(plan) ? 24 * 60 : Math.min(Math.max(half, 10), 12 * 60)) * minuteMs;
}

/**
 * The sizes for a poll that names none, of which the first that fits is taken. A threshold that is given alone is of the small committee, unless it is too large for that.
 * @type {(plan: Plan, present: number, least: number) => number[]}
 */
export function defaultCommittees(plan, present, least) {
  const isSmall = plan.threshold ? plan.threshold <= small.seats : present < usual.operators;
  const mayLast = !plan.threshold && present >= lasting.operators && isLong(plan) && least < lasting.seats;
  return [...(mayLast ? [lasting.seats] : []), Math.max((isSmall ? small : usual).seats, least)];
}

/**
 * Goes by one gateway's count of the operators that are present. A network of a few parties has set its own size.
 * @type {(call: Call, plan: Plan, settings: {min_committee?: number, parties_only?: boolean}) => Promise<number[]>}
 */
export async function committeesFrom(call, plan, { min_committee: least = 0, parties_only: isOfParties }) {
  if (plan.committee) return [plan.committee];
  if (isOfParties) return [Math.max(least, plan.threshold ?? 0, 1)];
  const { operators = 0, operatorsAway = 0 } = plan.threshold ? {} : await call("GetStatus", {});
  return defaultCommittees(plan, operators - operatorsAway, least);
}

/** The latest that is known of each operator, by identity. @typedef {Map<string, {index: number, isPresent: boolean}>} Leaves */

/** @param {{left?: boolean, away?: boolean}} operator */
const isPresent = ({ left, away }) => !left && !away;
/** @type {(all: Leaves[]) => Leaves} */
const join = (all) => new Map(all.flatMap((leaves) => [...leaves]).sort(([, a], [, b]) => a.index - b.index));

/**
 * Whether two gateways prove enough operators for a default committee, and too few present for the next.
 * @type {(network: import("./writer.js").Network, seats: number, options?: import("../quorumglass.js").Retrying) => Promise<boolean>}
 */
export async function provesNoLarger(network, seats, options = {}) {
  const [own, next] = seats < usual.seats ? [small, usual] : [usual, lasting];
  const areTooFew = (/** @type {Leaves} */ leaves) => [...leaves.values()].filter((leaf) => leaf.isPresent).length < next.operators;
  const signal = AbortSignal.any([AbortSignal.timeout(proofWaitMs), ...(options.signal ? [options.signal] : [])]);
  const heard = await hearTwo(network, (call) => listedOperatorsFrom(call, network.evidence, next.operators), { signal });
  const claimed = join(heard);
  // A leaf may be from before its operator went away, and then the other gateway has a later one.
  if (!areTooFew(claimed)) heard.push(...(await hearTwo(network, (call) => leavesFrom(call, network.evidence, [...claimed.keys()]), { signal })));
  options.signal?.throwIfAborted();
  return claimed.size >= own.seats && areTooFew(join(heard));
}

/** @type {(call: Call, evidence: Evidence, needed: number) => Promise<Leaves>} */
async function listedOperatorsFrom(call, evidence, needed) {
  /** @type {{operators?: {identity: string, left?: boolean, away?: boolean}[]}} */
  const { operators = [] } = await call("ListOperators", { limit: mostListed });
  const listed = [...operators.filter(isPresent), ...operators.filter(({ left, away }) => away && !left)];
  return leavesFrom(call, evidence, listed.slice(0, needed).map(({ identity }) => identity));
}

/** @type {(call: Call, evidence: Evidence, unasked: string[]) => Promise<Leaves>} */
async function leavesFrom(call, evidence, unasked) {
  const leaves = new Map();
  while (unasked.length > 0) {
    await Promise.all(unasked.splice(0, atOnce).map(async (identity) => {
      const { proof } = await call("GetOperator", { identity, withProof: true });
      const [{ operator }] = evidence.eras.events(proof);
      leaves.set(operator.identity, { index: Number(proof.leaves[0].index ?? 0), isPresent: isPresent(operator) });
    }));
  }
  return leaves;
}
