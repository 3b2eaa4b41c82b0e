// "Ties" in docs/counting.md.
import { bigEndian, hex, join } from "../bytes.js";
import { sha256 } from "../vendor/noble.js";

/** @typedef {{winners: number[], tied: number[]}} Verdict with options numbered from 0, and rising */
/** @typedef {((options: number[]) => number[]) | undefined} Lot which lists options from the most favoured down */

/**
 * @typedef {object} Position is a count at some point. It never changes.
 * @property {number[]} won
 * @property {number[]} undecided is empty when the count is over
 * @property {number[]} choices are the options of which the next step takes one. Several are a tie.
 * @property {boolean} [excludes] says that it is the least favoured that is taken
 * @property {boolean} [harmless] says that the tie needs no search
 * @property {string} key is equal only for positions with the same future
 * @property {(choice: number) => Position} after
 * @property {{totals: bigint[], quota: bigint}} [stage]
 */

/** This is more than the 20,000 of docs/counting.md, so as to settle whatever another way of counting steps can. */
const mostSteps = 60_000;

/** @param {Iterable<number>} options */
export const rising = (options) => [...options].sort((a, b) => a - b);

/** @type {(seed: Uint8Array) => Lot} */
export const lotOf = (seed) => (options) => {
  const label = new TextEncoder().encode("quorumglass lot v1");
  const tickets = options.map((option) => ({ option, ticket: hex(sha256(join([label, seed, bigEndian(option, 4)]))) }));
  return tickets.sort((a, b) => (a.ticket < b.ticket ? -1 : 1)).map(({ option }) => option);
};

class Search {
  #steps = 0;
  /** @type {Map<string, Verdict>} */
  #known = new Map();

  /**
   * Gives what each choice leads to, or nothing if that takes too many steps.
   * @param {Position} position
   */
  branches(position) {
    const verdicts = [];
    for (const choice of position.choices) {
      const verdict = this.#steps++ < mostSteps && this.#follow(position.after(choice));
      if (!verdict) return undefined;
      verdicts.push(verdict);
    }
    return verdicts;
  }

  /** @type {(position: Position) => Verdict | undefined} */
  #follow(position) {
    for (; position.undecided.length > 0 && !isOpenTie(position) && !this.#known.has(position.key); this.#steps++) position = position.after(favoured(position));
    if (position.undecided.length === 0) return { winners: rising(position.won), tied: [] };
    if (!this.#known.has(position.key)) {
      const verdicts = this.branches(position);
      if (verdicts) this.#known.set(position.key, merged(verdicts));
    }
    return this.#known.get(position.key);
  }
}

/** @param {Position} position */
const isOpenTie = ({ choices, harmless }) => choices.length > 1 && !harmless;

/** @type {(position: Position, lot?: Lot) => number} */
function favoured({ choices, excludes }, lot = rising) {
  return lot(choices)[excludes ? choices.length - 1 : 0];
}

/** @param {Verdict[]} verdicts */
function merged(verdicts) {
  const winners = verdicts[0].winners.filter((option) => verdicts.every((verdict) => verdict.winners.includes(option)));
  const hopeful = new Set(verdicts.flatMap((verdict) => [...verdict.winners, ...verdict.tied]));
  return { winners, tied: rising(hopeful).filter((option) => !winners.includes(option)) };
}

/**
 * Counts to the end, or to a tie that matters. Gives the verdict, and each position on the way.
 * @param {Position} position
 * @param {Lot} lot
 * @returns {Verdict & {path: Position[]}}
 */
export function runCount(position, lot) {
  const [path, search] = [[position], new Search()];
  while (position.undecided.length > 0) {
    if (!lot && isOpenTie(position)) {
      const verdicts = search.branches(position);
      if (!verdicts) return { winners: rising(position.won), tied: rising(position.undecided), path };
      if (new Set(verdicts.map((verdict) => JSON.stringify(verdict))).size > 1) return { ...merged(verdicts), path };
    }
    position = position.after(favoured(position, lot));
    path.push(position);
  }
  return { winners: rising(position.won), tied: [], path };
}
