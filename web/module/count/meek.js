// "Meek's rule" in docs/counting.md.

import { elect } from "./round.js";
import { changed, lost, open, thatAre, won } from "./ties.js";

/** @import { Election, Round, Step } from "./round.js" */
/** @typedef {Map<number, {weight: number, onward: Routes}>} Routes the ballots that reach each option next */

const decimals = 9;
const unit = 10n ** BigInt(decimals);
const mostKnownTotals = 2 ** 19;

/** There are far fewer routes than ballots. @type {(election: Election, fates: number[]) => Routes} */
function routesOf({ ballots }, fates) {
  /** @type {Routes} */
  const start = new Map();
  for (const { ranking, weight } of ballots) {
    let routes = start;
    for (const option of ranking) {
      if (fates[option] === lost) continue;
      const route = routes.get(option) ?? { weight: 0, onward: new Map() };
      route.weight += weight;
      routes.set(option, route);
      if (fates[option] === open) break;
      routes = route.onward;
    }
  }
  return start;
}

/** Adds to the totals what each option keeps of the value that reaches it. @type {(totals: bigint[], routes: Routes, value: bigint, keep: bigint[]) => void} */
function distribute(totals, routes, value, keep) {
  for (const [option, { weight, onward }] of routes) {
    const kept = (value * keep[option] + unit - 1n) / unit;
    totals[option] += kept * BigInt(weight);
    distribute(totals, onward, value - kept, keep);
  }
}

/**
 * Lowers the share that each elected option keeps until none can fall further.
 * @param {Election} election
 * @param {number[]} fates
 */
function settle(election, fates) {
  const [routes, elected, keep] = [routesOf(election, fates), thatAre(fates, won), fates.map(() => unit)];
  for (;;) {
    const totals = fates.map(() => 0n);
    distribute(totals, routes, unit, keep);
    const quota = totals.reduce((a, b) => a + b) / BigInt(election.seats + 1) + 1n;
    let [isFalling, margin] = [false, BigInt(election.valid * elected.length)];
    for (const option of elected.filter((some) => totals[some] > quota)) {
      const lower = (keep[option] * quota + totals[option] - 1n) / totals[option];
      isFalling ||= lower < keep[option];
      keep[option] = lower;
      margin += totals[option] - quota;
    }
    if (!isFalling) return { totals, quota, margin };
  }
}

/**
 * A search of ties comes to the same fates by many orders of exclusion, so the election keeps what is known of each.
 * @type {(election: Election & {known: Map<string, ReturnType<typeof settle>>}, before: number[], step: Step) => Round}
 */
function round(election, before, step) {
  const { known } = election;
  const { totals, quota, margin } = known.get(before.join("")) ?? settle(election, before);
  if (known.size * before.length < mostKnownTotals) known.set(before.join(""), { totals, quota, margin });
  const { elected, fates, isOver, areSpare } = elect(election, before, totals, quota + margin);
  const [continuing, isLoss] = [thatAre(fates, open), elected.length === 0];
  const lowest = continuing.filter((option) => continuing.every((other) => totals[option] <= totals[other] + margin));
  // The first who is elected stands for them all, as their surpluses move together.
  const moves = isOver ? [] : isLoss ? lowest : elected.slice(0, 1);
  /** @param {number} option */
  const after = (option) => (isLoss ? round(election, changed(fates, option, lost), { step: "exclusion", option }) : round(election, fates, { step: "surpluses" }));
  return { fates, moves, isLoss, isAnyOrderAlike: areSpare(moves), key: `${fates} ${isLoss}`, after, stage: { ...step, totals, quota, elected } };
}

export const meek = {
  decimals,
  /** @param {Election} election */
  start: (election) => round({ ...election, known: new Map() }, Array(election.options).fill(open), { step: "first" }),
};
