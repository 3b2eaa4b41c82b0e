// "The Scottish rule" in docs/counting.md.

import { sum } from "../crypto/question.js";
import { elect } from "./round.js";
import { changed, lost, open, thatAre } from "./ties.js";

/** @import { Ballot, Election, Round, Step } from "./round.js" */
/** @typedef {{value: bigint, ballots: Ballot[]}} Parcel */

/**
 * @typedef {object} Table
 * @property {number[]} fates
 * @property {bigint[]} totals
 * @property {Parcel[][]} piles the ballots that each option holds
 * @property {number[]} ranks orders the options by rising total, and then by the latest stage at which they were not level
 * @property {string} trail the fates at each stage that elected or moved a surplus. With the present ones it fixes every pile.
 */

const decimals = 5;
const unit = 10n ** BigInt(decimals);

/**
 * Gives each ballot of some parcels to its next continuing option.
 * @param {Table} table
 * @param {Parcel[]} parcels
 */
function pass({ fates, ...table }, parcels) {
  const [totals, piles] = [[...table.totals], [...table.piles]];
  for (const { value, ballots } of parcels) {
    /** @type {Ballot[][]} */
    const sorted = [];
    for (const ballot of ballots) {
      const next = ballot.ranking.find((option) => fates[option] === open);
      if (next !== undefined) (sorted[next] ??= []).push(ballot);
    }
    sorted.forEach((some, option) => {
      piles[option] = [...piles[option], { value, ballots: some }];
      totals[option] += value * BigInt(sum(some.map(({ weight }) => weight)));
    });
  }
  return { totals, piles };
}

/** @type {(election: Election, table: Table, parcels: Parcel[], step: Step) => Round} */
function round(election, table, parcels, step) {
  const quota = BigInt(Math.floor(election.valid / (election.seats + 1)) + 1) * unit;
  const { totals, piles } = pass(table, parcels);
  const { elected, fates, isOver, areSpare } = elect(election, table.fates, totals, quota);
  const trail = table.trail + (step.step === "surplus" ? `(${step.option})${fates};` : elected.length > 0 ? `${fates};` : "");
  // The excluded all rank alike, or the key would tell apart the orders in which they went.
  const before = table.ranks.map((rank, option) => (fates[option] === lost ? -1 : rank));
  const ranks = totals.map((own, a) => totals.filter((other, b) => other < own || (other === own && before[b] < before[a])).length);

  const above = [...totals.keys()].filter((option) => totals[option] > quota);
  const isLoss = above.length === 0;
  const among = isOver ? [] : isLoss ? thatAre(fates, open) : above;
  const rank = (isLoss ? Math.min : Math.max)(...among.map((option) => ranks[option]));
  const moves = among.filter((option) => ranks[option] === rank);

  /** @param {number} option */
  const after = (option) => {
    const next = { fates, ranks, trail, piles: changed(piles, option, []), totals: changed(totals, option, isLoss ? 0n : quota) };
    if (isLoss) return round(election, { ...next, fates: changed(fates, option, lost) }, piles[option], { step: "exclusion", option });
    const surplus = piles[option].map(({ value, ballots }) => ({ value: (value * (totals[option] - quota)) / totals[option], ballots }));
    return round(election, next, surplus, { step: "surplus", option });
  };
  return { fates, moves, isLoss, isAnyOrderAlike: areSpare(moves), key: `${trail} ${fates} ${ranks}`, after, stage: { ...step, totals, quota, elected } };
}

export const scottish = {
  decimals,
  /** @param {Election} election */
  start(election) {
    const each = (/** @type {any} */ value) => Array(election.options).fill(value);
    const table = { fates: each(open), totals: each(0n), piles: each([]), ranks: each(0), trail: "" };
    return round(election, table, [{ value: unit, ballots: election.ballots }], { step: "first" });
  },
};
