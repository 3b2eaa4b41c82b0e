// "Single transferable vote" in docs/counting.md. A poll's ballots all weigh 1, and nobody is withdrawn.
import { list } from "../bytes.js";

/** @import { Position } from "./ties.js" */
/** @typedef {{options: number, seats: number, rankings: number[][]}} Election with only the valid rankings */
/** @typedef {{elected: number[], continuing: number[]}} Standing */
/** @typedef {{ranking: number[], value: bigint}} Paper */

export const decimals = { scottish: 5, meek: 9 };
const mostTotalsKept = 2 ** 19;

/** @param {bigint[]} values */
const sum = (values) => values.reduce((a, b) => a + b, 0n);
/** @type {(a: bigint, b: bigint) => bigint} */
const divideUp = (a, b) => (a + b - 1n) / b;

/** @type {(options: number[], valueOf: (option: number) => bigint, margin?: bigint) => number[]} */
export function lowest(options, valueOf, margin = 0n) {
  const [least] = options.map(valueOf).sort((a, b) => Number(a - b));
  return options.filter((option) => valueOf(option) <= least + margin);
}

/** Ends a stage. Once the seats are full, nobody continues. @type {(seats: number, before: Standing, totals: bigint[], enough: bigint) => Standing} */
function endStage(seats, { elected, continuing }, totals, enough) {
  const empty = seats - elected.length;
  const passed = continuing.filter((option) => continuing.length <= empty || totals[option] >= enough);
  if (passed.length > empty) return { elected, continuing };
  return { elected: [...elected, ...passed], continuing: passed.length === empty ? [] : continuing.filter((option) => !passed.includes(option)) };
}

/** Gives the first stage. @param {Election} election */
export function scottish({ options, seats, rankings }) {
  const one = 10n ** BigInt(decimals.scottish);
  const quota = BigInt(Math.floor(rankings.length / (seats + 1)) + 1) * one;

  /**
   * Moves some papers. The history has the totals of each stage so far, the latest first.
   * The trail names the stages that elected or moved a surplus. Between those, the order of exclusions changes no pile.
   * @param {Standing & {piles: Paper[][], totals: bigint[], history: bigint[][], trail: string}} from whose lists of piles and totals it takes over
   * @param {Paper[]} papers
   * @returns {Position}
   */
  function stage({ piles, totals, ...from }, papers) {
    const shared = [...piles];
    for (const paper of papers) {
      const to = paper.ranking.find((option) => from.continuing.includes(option));
      if (to === undefined) continue;
      if (piles[to] === shared[to]) piles[to] = [...piles[to]];
      piles[to].push(paper);
      totals[to] += paper.value;
    }
    const { elected, continuing } = endStage(seats, from, totals, quota);
    const history = [totals, ...from.history];
    const trail = elected.length > from.elected.length ? `${from.trail} ${elected}/${continuing}` : from.trail;
    const above = elected.filter((option) => totals[option] > quota);
    const excludes = above.length === 0;
    /** @type {(a: number, b: number) => boolean} */
    const isBelow = (a, b) => (history.map((past) => past[a] - past[b]).find(Boolean) ?? 0n) < 0n;
    const choices = history.reduce((level, past) => lowest(level, (option) => (excludes ? past[option] : -past[option])), excludes ? continuing : above);
    return {
      ...{ won: elected, undecided: continuing, choices, excludes, stage: { totals, quota } },
      harmless: excludes && totals[choices[0]] === 0n && elected.length + continuing.length - choices.length >= seats,
      key: `${trail} ${continuing} ${continuing.map((a) => continuing.filter((b) => isBelow(b, a)).length)}`,
      after(choice) {
        const total = totals[choice];
        const next = { elected, continuing: continuing.filter((option) => option !== choice), piles: piles.with(choice, []), history };
        if (excludes) return stage({ ...next, totals: totals.with(choice, 0n), trail }, piles[choice]);
        const reduced = piles[choice].map(({ ranking, value }) => ({ ranking, value: (value * (total - quota)) / total }));
        return stage({ ...next, totals: totals.with(choice, quota), trail: `${trail} +${choice}` }, reduced);
      },
    };
  }

  const start = { elected: [], continuing: list(options, (i) => i), piles: list(options, () => []), totals: list(options, () => 0n), history: [], trail: "" };
  return stage(start, rankings.map((ranking) => ({ ranking, value: one })));
}

/**
 * Takes steps 1 to 3 of Meek's rule.
 * @param {Election} election
 * @param {Standing} standing
 */
function converge({ options, seats, rankings }, { elected, continuing }) {
  const U = 10n ** BigInt(decimals.meek);
  // A continuing candidate keeps all, so ballots that agree as far as their first are alike.
  /** @type {Map<string, {takers: number[], weight: bigint}>} */
  const alike = new Map();
  for (const ranking of rankings) {
    const end = ranking.findIndex((option) => continuing.includes(option));
    const takers = ranking.filter((option, i) => i === end || ((end < 0 || i < end) && elected.includes(option)));
    alike.set(String(takers), { takers, weight: 1n + (alike.get(String(takers))?.weight ?? 0n) });
  }
  for (let keep = list(options, () => U); ; ) {
    const totals = list(options, () => 0n);
    for (const { takers, weight } of alike.values()) {
      let r = U;
      for (const option of takers) {
        const taken = divideUp(r * keep[option], U);
        totals[option] += taken * weight;
        r -= taken;
      }
    }
    const quota = sum(totals) / BigInt(seats + 1) + 1n;
    const next = keep.map((k, option) => (elected.includes(option) && totals[option] > quota ? divideUp(k * quota, totals[option]) : k));
    if (next.every((k, option) => k === keep[option])) return { totals, quota };
    keep = next;
  }
}

/**
 * Gives a stage, by default the first.
 * @param {Election} election
 * @param {Standing} before
 * @param {Map<string, ReturnType<typeof converge>>} converged which many orders of exclusion share
 * @returns {Position}
 */
export function meek(election, before = { elected: [], continuing: list(election.options, (i) => i) }, converged = new Map()) {
  const standing = `${[...before.elected].sort()} ${before.continuing}`;
  const { totals, quota } = converged.get(standing) ?? converge(election, before);
  if (converged.size * election.options < mostTotalsKept) converged.set(standing, { totals, quota });
  const margin = sum(before.elected.map((option) => (totals[option] > quota ? totals[option] - quota : 0n) + BigInt(election.rankings.length)));
  const { elected, continuing } = endStage(election.seats, before, totals, quota + margin);
  const excludes = elected.length === before.elected.length;
  const choices = excludes ? lowest(continuing, (option) => totals[option], margin) : [];
  return {
    ...{ won: elected, undecided: continuing, choices, excludes, stage: { totals, quota } },
    harmless: choices.every((option) => totals[option] === 0n) && elected.length + continuing.length - choices.length >= election.seats,
    key: `${[...elected].sort()} ${continuing} ${excludes}`,
    after: (choice) => meek(election, { elected, continuing: continuing.filter((option) => option !== choice) }, converged),
  };
}
