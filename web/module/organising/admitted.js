// The weights for which a standing roll's open polls are known to have room.

/** @import { Terms } from "../organiser.js" */

export class Admitted {
  /** By place, the least that any of those polls was told of. @type {number[]} */
  #weights = [];
  /** The most. @type {number[]} */
  #heaviest = [];
  /** The latest that those polls can close. */
  #untilMs = 0;

  get holds() {
    return Date.now() < this.#untilMs;
  }

  /** @param {number} place */
  #at(place) {
    return this.holds ? this.#weights.at(place) : undefined;
  }

  /** Returns these with one more poll, which has room for a list. @type {(list: Terms[], untilMs: number) => Admitted} */
  with(list, untilMs) {
    const next = new Admitted();
    next.#weights = list.map(({ weight = 1 }, place) => Math.min(Number(weight), this.#at(place) ?? Infinity));
    next.#heaviest = this.atLeast(list).map(({ weight }) => Number(weight));
    next.#untilMs = Math.max(untilMs, this.#untilMs);
    return next;
  }

  /** Gives members back the weight that they have lost, since they may have voted with it. @type {(list: Terms[]) => Terms[]} */
  atLeast(list) {
    return list.map((terms, place) => ({ ...terms, weight: Math.max(Number(terms.weight ?? 1), (this.holds && this.#heaviest[place]) || 0) }));
  }

  /** @type {(place: number, weight: number) => void} */
  check(place, weight) {
    const most = this.#at(place) ?? Infinity;
    if (weight > most) throw new RangeError(`a poll that may be open was made for a weight of ${most} at place ${place}, and more could shut others out: give enlarge the new list first`);
  }
}
