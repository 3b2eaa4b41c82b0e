// Works out from the members' shares what a record has no room for: a wide poll's counts, and a ranked poll's
// rankings. It checks no share's proof. See "Reading a total" in docs/cryptography-3-ballots.md.

import { fromBase64 } from "../bytes.js";
import { shapeOf, sum } from "../crypto/question.js";
import { blobFrom } from "../net/blobs.js";
import { pause } from "../net/gateways.js";
import { addScaled, multiply, q as modulus, reduce, unpack, wipe } from "../prover/field.js";
import { countersOf, powerCounter, profiles } from "../prover/slots.js";
import { groupNamesOf, questionsOf } from "../records.js";
import { checked } from "../refusal.js";
import { inverse, numbersWithSums } from "./roots.js";

/** @import { Question } from "../quorumglass.js" */
/** @typedef {{counts: number[], rankings: number[][]}} Opened everyone's counts and then each group's, and each ballot's options from the best down */
/** @typedef {{slots: bigint, delta: bigint, base: bigint}} Counter */
/** @typedef {{member: number, value?: string, proofHash: string}} Share */
/** @typedef {{id: number | string, requested: {spec: any}, closed: {totalC0?: string, totalHash: string, withheld?: number[]}, final: {counts?: string[], shares: Share[], turnout: {ballots: number}}}} Record */

const q = BigInt(modulus);
const leastPrecinct = 100;

/** @type {(x: bigint, by: bigint) => bigint} */
const modulo = (x, by) => ((x % by) + by) % by;

/** "Tally" in docs/cryptography.md. @type {(counter: Counter, slots: number[]) => number} */
function decodeCounter({ delta, base }, slots) {
  const y = slots.map((slot) => modulo(BigInt(slot), q));
  const high = base ** BigInt(y.length - 1);
  const noise = y.slice(1).reduce((total, next, i) => total * base + modulo(base * y[i] - next + q / 2n, q) - q / 2n, 0n);
  return Number(modulo(high * y[0] - noise + (high * delta) / 2n, high * q) / (high * delta));
}

/** @type {(question: Question, number: number) => number[]} */
function rankingOf({ options, min, max }, number) {
  const [ranking, base] = [/** @type {number[]} */ ([]), options.length + 1];
  for (let rest = number; rest > 0; rest = (rest - (rest % base)) / base) ranking.push((rest % base) - 1);
  if (ranking.includes(-1) || new Set(ranking).size < ranking.length || ranking.length < min || ranking.length > max) throw new Error("the shares give a ranking that is not allowed");
  return ranking;
}

/**
 * Returns the total's slots, each with its noise. In a wide poll, they end the total's file, and each share's begin its own.
 * @param {Record} record
 * @param {number} length
 * @param {import("../net/blobs.js").Call} call
 * @param {Uint8Array} [pad]
 */
async function decryptedSlots({ id, closed: { totalC0, totalHash }, final: { shares } }, length, call, pad) {
  const [total, ...values] = totalC0
    ? [totalC0, ...shares.map(({ value }) => value)].map((text) => fromBase64(text))
    : await Promise.all([blobFrom(call, totalHash), ...shares.map(({ proofHash }) => blobFrom(call, proofHash, id))]);
  const slots = unpack(total.subarray(-Math.ceil((51 * length) / 8)), length);
  if (pad) addScaled(slots, unpack(pad, length), modulus - 1);
  shares.forEach(({ member }, i) => {
    const others = shares.map((share) => share.member).filter((other) => other !== member);
    addScaled(slots, unpack(values[i], length), others.reduce((factor, other) => reduce(multiply(reduce(multiply(factor, other)), inverse(other - member))), 1));
  });
  const copy = [...slots];
  wipe(); // or the field would hold on to these vectors until the next ballot
  return copy;
}

/** Whether a complete poll's record has all its result. @param {Record} record */
export const isOpenAlready = ({ requested: { spec }, final }) => Boolean(final.counts) && !questionsOf(spec).some((/** @type {Question} */ { kind }) => kind === "stv");

/**
 * @param {Record} record a complete poll's
 * @param {string} profile the network's
 * @param {import("../net/blobs.js").Call} call
 * @param {Uint8Array} [release] a locked poll's
 * @returns {Promise<() => Promise<Opened>>} the rest of the work, which can take seconds and needs no gateway
 */
export async function fetchToOpen(record, profile, call, release) {
  const { requested: { spec }, closed: { withheld = [] }, final: { counts = [], turnout } } = record;
  if (isOpenAlready(record)) return async () => ({ counts: counts.map(Number), rankings: [] });

  /** @type {Question[]} */
  const questions = questionsOf(spec);
  const ranked = questions.find(({ kind }) => kind === "stv");
  const { version, threshold, maxVoters: maxBallots, maxWeight, usedBreakdowns: uses } = spec;
  /** @type {Counter[]} */
  const counters = countersOf({ version, profile, threshold, maxBallots, maxWeight, uses, groups: 0, questions: questionsOf(spec).map(shapeOf) });
  const isReleased = [true, ...groupNamesOf(spec).map((_, group) => !withheld.includes(group))];
  const length = isReleased.filter(Boolean).length * sum(counters.map(({ slots }) => Number(slots))) + (ranked ? 3 * turnout.ballots : 0);
  const slots = await decryptedSlots(record, length, call, release?.subarray(profiles[/** @type {keyof typeof profiles} */ (profile)].degree));

  return async () => {
    let at = 0;
    const next = (/** @type {Counter} */ counter) => decodeCounter(counter, slots.slice(at, (at += Number(counter.slots))));
    /** @type {Opened} */
    const opened = { counts: isReleased.flatMap((is) => counters.map((counter) => (is ? next(counter) : 0))), rankings: [] };
    const precincts = Math.max(1, Math.floor(turnout.ballots / leastPrecinct));
    for (let i = 0; ranked && i < precincts; i++) {
      const sums = Array.from({ length: Math.ceil((turnout.ballots - i) / precincts) }, () => next(powerCounter));
      opened.rankings.push(...checked(() => numbersWithSums(sums).map((number) => rankingOf(ranked, number))));
      if (i % 10 === 9) await pause(0); // lets a page answer its reader
    }
    return opened;
  };
}
