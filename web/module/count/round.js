// What both rules of the transferable vote do at the end of a stage.

import { open, thatAre, won } from "./ties.js";

/** @typedef {{ranking: number[], weight: number}} Ballot which stands for all that are alike */
/** @typedef {{options: number, seats: number, ballots: Ballot[], valid: number}} Election */
/** @typedef {{step: "first" | "surplus" | "surpluses" | "exclusion", option?: number}} Step */
/** @typedef {Step & {totals: bigint[], quota: bigint, elected: number[]}} Stage */
/** @typedef {import("./ties.js").Position<any> & {stage: Stage}} Round */

/**
 * Elects those who have enough, or all who are left if there are seats for them.
 * @param {Election} election
 * @param {number[]} before the fates
 * @param {bigint[]} totals
 * @param {bigint} enough
 */
export function elect({ seats }, before, totals, enough) {
  const [continuing, vacancies] = [thatAre(before, open), seats - thatAre(before, won).length];
  const qualified = continuing.length > vacancies ? continuing.filter((option) => totals[option] >= enough) : continuing;
  // Only rounding could lift too many over the quota, and it must not choose among them.
  const elected = qualified.length > vacancies ? [] : qualified;
  return {
    elected,
    fates: before.map((fate, option) => (elected.includes(option) ? won : fate)),
    isOver: elected.length === Math.min(vacancies, continuing.length),
    /** Whether these have no votes to pass on, and the seats can be filled without them. @param {number[]} options */
    areSpare: (options) => options.every((option) => totals[option] === 0n) && continuing.length - options.length >= vacancies,
  };
}
