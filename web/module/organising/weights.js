// The ledger counts a voter number once, but cannot tell whose shares a weight stands for. So while a weighted poll is open, weight may be
// given out, or taken from those who have voted, but not both. This follows internal/net/client/election/weights.go, and web/moduletest holds it to that.

import { Refusal } from "../refusal.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Writer } from "./writer.js" */
/**
 * @typedef {object} Holding is one member's weight in one open poll.
 * @property {boolean} rose says that they have had more than at the launch, or will with this change
 * @property {number} before
 * @property {number} after
 * @property {number} cast what they are known to have voted with, or could with a link that the change leaves good
 */

/**
 * Returns the indexes of those whose weight could vote twice, which refuse the change, and of those for whom its write must name the poll in unlessVotedIn.
 * @type {(holdings: Holding[]) => {twice: number[], guarded: number[]}}
 */
export function weigh(holdings) {
  const concerned = holdings.some(({ rose }) => rose) ? [...holdings.keys()] : [];
  return {
    twice: concerned.filter((i) => holdings[i].cast > holdings[i].after),
    guarded: concerned.filter((i) => holdings[i].cast === 0 && holdings[i].after < holdings[i].before),
  };
}

/**
 * Returns, by voter number, the weights that a poll has counted so far. It takes the heavier of two gateways' words, so a false one can only refuse a change.
 * @type {(writer: Writer, id: number, options?: Retrying) => Promise<Map<number, number>>}
 */
export async function weightsCast(writer, id, options) {
  const lists = await writer.readTwo(async (call) => {
    const pages = [];
    for (let fromLeaf = 0; ; ) {
      const { rows = [], next = 0 } = await call("ListRows", { job: id, fromLeaf });
      pages.push(rows.map((/** @type {any} */ { row }) => [Number(row.serial ?? 0), Number(row.weight) || 0]));
      if (Number(next) === 0) return pages.flat();
      if (!(Number(next) > fromLeaf)) throw new Refusal("FalseAnswer", "its list does not move on");
      fromLeaf = Number(next);
    }
  }, options);
  const cast = new Map();
  for (const [serial, weight] of lists.flat()) cast.set(serial, Math.max(weight, cast.get(serial) ?? 0));
  return cast;
}
