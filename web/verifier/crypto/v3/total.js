// "Totals" in docs/cryptography-3-committee.md, and "Reading a total" in docs/cryptography-3-ballots.md.
import { join, list, littleEndian, need, Reader } from "../../bytes.js";
import { chain3 } from "../chain.js";
import { bigQ, pack, packedLength, reduce, rows, unpack } from "../field.js";
import { decodeBlock, layout, recombine } from "../job.js";
import { groupsOf, precinctSizes } from "./plan.js";
import { rankingsOf } from "./rankings.js";

/** @import { Job } from "./job.js" */
/** @typedef {ReturnType<typeof readTotal>} Total */

const stv = 7;

/**
 * Reads a total, and works out its digests.
 * @param {{N: number, k: number, K: number}} job
 * @param {Uint8Array} bytes
 */
export function readTotal({ N, k, K }, bytes) {
  const reader = new Reader(bytes);
  const context = reader.take(32);
  const count = reader.number(4);
  need(count * packedLength(N) <= reader.left, "it is cut short");
  const ranges = list(count, () => ({ from: reader.number(2), to: reader.number(2) }));
  const slots = ranges.reduce((sum, { from, to }) => sum + to - from, 0);
  need(ranges.every(({ from, to }) => from <= to && to <= k) && slots >= 1 && slots <= K, "its slots are out of range");
  const sums = ranges.map((range) => ({ ...range, c1: unpack(reader.take(packedLength(N)), N) }));
  const c1Digest = chain3("total-c1", bytes.subarray(32, reader.at)).digest;
  const packed = reader.rest();
  const { digest } = chain3("total", context, c1Digest, chain3("total-c0", packed).digest);
  return { context, sums, c0: unpack(packed, slots), c1Digest, digest };
}

/**
 * @param {{N: number}} job
 * @param {Uint8Array} context
 * @param {{ciphertext: Float64Array, from: number, to: number}[]} sums each with its c1‖c0
 */
export function writeTotal({ N }, context, sums) {
  return join([
    context,
    littleEndian(sums.length, 4),
    ...sums.flatMap(({ from, to }) => [littleEndian(from, 2), littleEndian(to, 2)]),
    ...sums.map(({ ciphertext }) => pack(ciphertext.subarray(0, N))),
    pack(sums.flatMap(({ ciphertext, from, to }) => [...ciphertext.subarray(N + from, N + to)])),
  ]);
}

/** @type {(job: Job, withheld: number[]) => number[]} */
const releasedGroups = (job, withheld) => [...groupsOf(job).keys()].filter((group) => !withheld.includes(group));

/**
 * Gives the number of C0's slots that hold counters. Those of any rankings follow.
 * @type {(job: Job, withheld: number[]) => number}
 */
export const decryptedSlots = (job, withheld) => job.block * (1 + releasedGroups(job, withheld).length);

/**
 * Gives everyone's counts and then each group's.
 * @param {Job} job
 * @param {Float64Array} c0
 * @param {{member: number, value: Float64Array}[]} shares
 * @param {number[]} withheld
 */
export function tally(job, c0, shares, withheld) {
  const [slots, released] = [recombine(c0, shares), releasedGroups(job, withheld)];
  const [everyone, ...groups] = list(1 + released.length, (i) => decodeBlock(job, slots.subarray(i * job.block)));
  return [everyone, ...groupsOf(job).map((_, group) => groups[released.indexOf(group)] ?? everyone.map(() => 0n))].flat();
}

/**
 * Gives for each precinct of a ranked poll the work of finding its rankings.
 * @param {Job} job
 * @param {Float64Array} c0
 * @param {{member: number, value: Float64Array}[]} shares
 * @param {number} ballots
 */
export function precinctOpeners(job, c0, shares, ballots) {
  const power = { layouts: [layout(bigQ - 1n, 3)] };
  const sums = rows(recombine(c0, shares).subarray(job.block), 3).map((slots) => reduce(decodeBlock(power, slots)[0]));
  const [question] = job.questions.filter(({ kind }) => kind === stv);
  return precinctSizes(ballots).map((size) => sums.splice(0, size)).map((own) => () => rankingsOf(question, own));
}
