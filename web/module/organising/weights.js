// The ledger counts a voter number once, but cannot tell whose shares a weight stands for. So while a weighted poll is open, weight may be
// given out, or taken from those who have voted, but not both. This follows internal/net/client/election/weights.go, and web/moduletest holds it to that.

import { closesMsOf, nameOf } from "../records.js";
import { Refusal } from "../refusal.js";
import { findElection } from "./election.js";
import { awaitSeals } from "./progress.js";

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
  return heaviest(lists.flat());
}

/** @type {(weights: Iterable<number[]>) => Map<number, number>} */
function heaviest(weights) {
  const bySerial = new Map();
  for (const [serial, weight] of weights) bySerial.set(serial, Math.max(weight, bySerial.get(serial) ?? 0));
  return bySerial;
}

/**
 * Is weightsCast for the constituencies that have closed ahead of the rest of their election.
 * Weight that has voted in one of those must not vote in another, and the ledger can no longer guard against that.
 * @type {(writer: Writer, open: {id: number}[], options?: Retrying) => Promise<Map<number, number>>}
 */
export async function weightsSpent(writer, open, options) {
  const records = new Map();
  for (const { id } of open) {
    if (records.has(id)) continue;
    for (const record of (await findElection(writer, id, options))?.records ?? []) if (record) records.set(Number(record.id), record);
  }
  const spent = [];
  for (const [id, record] of records) {
    const [{ electorate, unweighted }, closesMs] = [record.requested.spec, closesMsOf(record)];
    if (!electorate || unweighted || record.final?.failure || (!record.sealed && Date.now() < closesMs)) continue;
    await awaitSeals(writer, [{ id, stage: nameOf(record.stage), closesMs }], options);
    spent.push([...(await weightsCast(writer, id, options).catch((error) => (error.reason === "Gone" ? [] : Promise.reject(error))))]);
  }
  return heaviest(spent.flat());
}
