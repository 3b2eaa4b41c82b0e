// Counts that go step by step, and what their ties come to. It takes the very steps of
// internal/count, so that the pages and the command give up on the same ties.

import { concat, littleEndian, toHex, utf8 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { pause } from "../net/gateways.js";

/** @typedef {{winners: number[], tied: number[], byLot?: boolean, tooManyTies?: boolean}} Decision */
/** @typedef {Uint8Array | undefined} Lot its seed */
/** @typedef {{lot: Lot, signal?: AbortSignal}} Counting */

/**
 * @template P
 * @typedef {object} Position is a point in a count. It never changes, so a tie can be followed each way.
 * @property {number[]} fates each option's
 * @property {number[]} moves the options that tie for the next step, rising. There are none once the count is over.
 * @property {boolean} isLoss whether that step is to their harm
 * @property {boolean} isAnyOrderAlike whether they will all take it, in an order that changes nothing
 * @property {string} key is the same for two positions only if all that can follow them is
 * @property {(option: number) => P} after
 */

/** An option's fate. Over several ways of counting, it is the union of its fates in each. */
export const [open, won, lost] = [0, 1, 2];

const mostTrials = 20_000;
/** For how long a count keeps the thread at a time. */
const turnMs = 50;

/** @type {(fates: number[], fate: number) => number[]} */
export const thatAre = (fates, fate) => [...fates.keys()].filter((option) => fates[option] === fate);

/** @type {<T>(list: T[], at: number, value: T) => T[]} */
export const changed = (list, at, value) => list.map((old, i) => (i === at ? value : old));

/** Lists options from the most favoured down. @type {(seed: Uint8Array, options: number[]) => number[]} */
export function byLot(seed, options) {
  const tickets = options.map((option) => ({ option, ticket: toHex(sha256(concat(utf8("quorumglass lot v1"), seed, littleEndian(option, 4).reverse()))) }));
  return tickets.sort((a, b) => (a.ticket < b.ticket ? -1 : 1)).map(({ option }) => option);
}

/**
 * Counts to the end, or with no lot to the first tie that matters. It also returns the positions on its way.
 * @template {Position<P>} P
 * @param {P} position
 * @param {Counting} counting
 * @returns {Promise<Decision & {path: P[]}>}
 */
export async function countOut(position, { lot, signal }) {
  const [path, search] = [[position], new Search(signal)];
  while (position.moves.length > 0) {
    await search.giveWay();
    if (position.moves.length > 1 && !lot && !position.isAnyOrderAlike) {
      const { ends, matters } = await search.tryEach(position, position.moves);
      if (search.trials > mostTrials) return { winners: thatAre(position.fates, won), tied: thatAre(position.fates, open), tooManyTies: true, path };
      if (matters) return { winners: thatAre(ends, won), tied: thatAre(ends, won | lost), path };
    }
    const options = lot ? byLot(lot, position.moves) : position.moves;
    path.push((position = position.after(options[position.isLoss ? options.length - 1 : 0])));
  }
  return { winners: thatAre(position.fates, won), tied: [], byLot: lot && path.some(({ moves }) => moves.length > 1), path };
}

/** Follows ties every way. What it returns means nothing once it has made too many trials. */
class Search {
  /** @type {Map<string, number[]>} */
  #known = new Map();
  trials = 0;
  #signal;
  #turnBegan = performance.now();

  /** @param {AbortSignal} [signal] */
  constructor(signal) {
    this.#signal = signal;
  }

  /** Lets timers and a page's reader have their turn, without which no signal could be given. */
  async giveWay() {
    if (performance.now() - this.#turnBegan < turnMs) return;
    await pause(0);
    this.#signal?.throwIfAborted();
    this.#turnBegan = performance.now();
  }

  /**
   * Returns how the count can end after any of these moves, and whether that depends on the move.
   * @param {Position<any>} position
   * @param {number[]} options
   */
  async tryEach(position, options) {
    let [ends, matters] = [position.fates.map(() => open), false];
    for (const option of options) {
      if (++this.trials > mostTrials) break;
      await this.giveWay();
      const these = await this.#endsOf(position.after(option));
      matters ||= option !== options[0] && String(these) !== String(ends);
      ends = ends.map((fate, i) => fate | these[i]);
    }
    return { ends, matters };
  }

  /** @type {(position: Position<any>) => Promise<number[]>} */
  async #endsOf(position) {
    const { key, moves, fates, isAnyOrderAlike } = position;
    const ends = this.#known.get(key) ?? (moves.length === 0 ? fates.map((fate) => fate || lost) : (await this.tryEach(position, isAnyOrderAlike ? moves.slice(-1) : moves)).ends);
    this.#known.set(key, ends);
    return ends;
  }
}
