// Reads a question's counts as people would: totals, means, medians, spreads and winners.
// All its figures are weighted. Questions here have no words.

import { mostVotes, sum } from "./crypto/question.js";
import { exactly } from "./numbers.js";

const range = (length) => Array.from({ length }, (_, i) => i);

/** Returns {totals}, and as the question's kind allows, {blank}, {values}, {places} and {beats}. */
export function outcomeOf(question, counts, weight) {
  const { kind, options, min, max } = question;
  if (kind === "ranking") return readRanking(question, counts, weight);
  if (kind === "borda") return { totals: counts, places: placesBy(options, (a, b) => counts[a] > counts[b]) };
  if (kind === "quadratic") return { totals: counts.map((count) => exactly(BigInt(count) - BigInt(weight) * BigInt(mostVotes(question)))) };
  if (kind === "pick" && question.optional) return { totals: counts.slice(0, options), blank: Math.max(0, weight - counts[options]) };
  if (kind === "pick") return min === 0 && max === 1 ? { totals: counts, blank: Math.max(0, weight - sum(counts)) } : { totals: counts };
  const size = counts.length / options;
  const read = range(options).map((i) => (kind === "scale" ? readScale : readNumber)(question, counts.slice(i * size, (i + 1) * size), weight));
  return { totals: read.map(({ total }) => total), values: read.map(({ total, ...values }) => values) };
}

function readScale({ min }, counts) {
  const moment = (power) => counts.reduce((total, count, step) => total + BigInt(count) * BigInt(min + step) ** power, 0n);
  const answered = sum(counts);
  const stepAt = (rank) => counts.findIndex((_, step) => sum(counts.slice(0, step + 1)) > rank);
  const median = answered > 0 ? min + (stepAt(Math.floor((answered - 1) / 2)) + stepAt(Math.floor(answered / 2))) / 2 : 0;
  return { ...describe(answered, moment(1n), moment(2n)), median, counts };
}

function readNumber({ optional, variance }, counts, weight) {
  return describe(optional ? counts.at(-1) : weight, BigInt(counts[0]), variance ? BigInt(counts[1]) : undefined);
}

/** Works out the variance in integers: in floating point, its two terms would cancel. */
function describe(answered, total, squares) {
  const values = { total: exactly(total), answered, mean: answered > 0 ? Number(total) / answered : 0 };
  if (squares === undefined) return values;
  const n = BigInt(answered);
  return { ...values, variance: answered > 0 ? Number(((squares * n - total * total) << 200n) / (n * n)) / 2 ** 200 : 0 };
}

function readRanking({ options, ties }, counts, weight) {
  const [beats, rest] = [range(options).map(() => Array(options).fill(0)), [...counts]];
  for (const a of range(options)) {
    for (const b of range(options)) {
      if (a < b || (a > b && ties)) beats[a][b] = rest.shift();
      else if (a > b) beats[a][b] = Math.max(0, weight - beats[b][a]);
    }
  }
  return { totals: beats.map((row) => exactly(row.reduce((total, votes) => total + BigInt(votes), 0n))), places: placesBy(options, schulzeOrder(beats)), beats };
}

/** Returns a test of whether a is above b, which it is if the strongest path of victories from a to b is stronger than any back. */
export function schulzeOrder(beats) {
  const all = range(beats.length);
  const strongest = beats.map((row, a) => row.map((votes, b) => (votes > beats[b][a] ? votes : 0)));
  for (const via of all) {
    for (const a of all) {
      for (const b of all) strongest[a][b] = Math.max(strongest[a][b], Math.min(strongest[a][via], strongest[via][b]));
    }
  }
  return (a, b) => strongest[a][b] > strongest[b][a];
}

/** Gives each option one more than the number of those above it. */
function placesBy(options, isAbove) {
  return range(options).map((b) => 1 + range(options).filter((a) => isAbove(a, b)).length);
}
