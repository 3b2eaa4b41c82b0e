// Checks a proof of "The proof engine" in docs/cryptography.md, whose letters this keeps. All that it handles is public.
// The second verifier has its own, since it is to share no code with what it checks.

import { concat, equal } from "../bytes.js";
import { taggedHash, tags } from "../crypto/chain.js";
import * as cubic from "../prover/extension.js";
import { addDot, addScaled, multiply, pack, power, powersOf, q, reduce, toWords, unpack, vector } from "../prover/field.js";
import { evaluate } from "../prover/ntt.js";
import { drawFrom } from "../prover/stream.js";

/** @import { Chain } from "../crypto/chain.js" */
/**
 * @typedef {{L: number, S: number, T: number, G: number}} Sizes a row's length, the columns, how many are opened, and the bits of the nonce
 * @typedef {object} Statement says that some trits w make A·w + c zero.
 * @property {number} trits
 * @property {number} equations
 * @property {(weights: Float64Array) => {onTrits: Float64Array, constant: number}} transpose gives Aᵀ·weights, and c·weights
 */

const [repetitions, folds, saltSize] = [3, 4, 16];

/** @param {number} elements */
export const packedSize = (elements) => Math.ceil((51 * elements) / 8);

/** @type {(a: Float64Array, b: Float64Array) => number} */
export function innerProduct(a, b) {
  const sum = new Float64Array(1);
  addDot(sum, 0, a, b);
  return sum[0];
}

/** The values of a(1/X). To multiply by that is the transpose of multiplying by a(X). @param {Float64Array} a */
export const mirrored = (a) => evaluate(a.slice()).reverse();

/** @type {(whole: Float64Array, length: number) => Float64Array[]} */
const inRows = (whole, length) => Array.from({ length: Math.ceil(whole.length / length) }, (_, i) => whole.subarray(i * length, (i + 1) * length));

/** @type {(a: Float64Array, b: Float64Array) => boolean} */
const isSame = (a, b) => cubic.minus(a, b).every((/** @type {number} */ part) => part === 0);

/** Σ factor·value, for values of the extension. @type {(factors: Float64Array, values: Float64Array[]) => Float64Array} */
const mixed = (factors, values) => factors.reduce((sum, factor, i) => addScaled(sum, values[i], factor), vector(3));

/** Reads a dealing from the front. What the prover sent before a draw goes into the chain. */
export class Transcript {
  #rest;

  /**
   * @param {Uint8Array} proof
   * @param {Chain} chain
   */
  constructor(proof, chain) {
    this.#rest = proof;
    this.chain = chain;
    this.isMalformed = false;
  }

  get isAtItsEnd() {
    return this.#rest.length === 0 && !this.isMalformed;
  }

  /** @param {number} size */
  bytes(size) {
    const taken = new Uint8Array(size);
    taken.set(this.#rest.subarray(0, size));
    this.isMalformed ||= this.#rest.length < size;
    this.#rest = this.#rest.subarray(size);
    return taken;
  }

  /** @param {number} size */
  sentBytes(size) {
    const taken = this.bytes(size);
    this.chain.absorb(taken);
    return taken;
  }

  /** Each vector has one spelling: no element reaches q, and no padding is set. @type {(count: number, packed?: Uint8Array) => Float64Array} */
  elements(count, packed = this.bytes(packedSize(count))) {
    const elements = unpack(packed, count);
    this.isMalformed ||= !equal(pack(elements), packed);
    return elements;
  }

  /** @type {(count: number, length: number) => Float64Array[]} */
  sentRows(count, length) {
    return inRows(this.elements(count * length, this.sentBytes(packedSize(count * length))), length);
  }

  /** @type {(count: number, length: number) => Float64Array[]} */
  drawnRows(count, length) {
    return inRows(drawFrom(this.chain).elements(vector(count * length)), length);
  }

  /** Draws ζ, which is outside the field, and returns a table of its first powers. @param {number} count */
  drawnPowers(count) {
    const [stream, zeta, planes] = [drawFrom(this.chain), vector(3), cubic.table(count)];
    while (zeta[1] === 0 && zeta[2] === 0) stream.elements(zeta);
    for (let i = 0, next = cubic.one; i < count; i++, next = cubic.times(next, zeta)) planes.forEach((plane, part) => (plane[i] = next[part]));
    return planes;
  }
}

/** Point j of the transform of a size that the prover's table does not reach. @type {(size: number, j: number) => number} */
function pointAt(size, j) {
  let point = 1;
  for (let bit = 1; bit <= size; bit *= 2) if ((size + j) & bit) point = reduce(multiply(point, power(5, (q - 1) / (2 * bit))));
  return point;
}

/** @type {(salt: Uint8Array, column: Float64Array) => Uint8Array} */
function leafOf(salt, column) {
  const words = new Uint8Array(toWords(new Int32Array(2 * column.length), column).buffer);
  return taggedHash(tags.leaf, salt, words.filter((_, i) => i % 8 < 7));
}

/** Follows some leaves, by rising column, up a tree whose other hashes the proof has. @type {(transcript: Transcript, width: number, leaves: Map<number, Uint8Array>) => Uint8Array} */
function rootAbove(transcript, width, leaves) {
  if (width === 1) return /** @type {Uint8Array} */ (leaves.get(0));
  const parents = new Map();
  for (const index of leaves.keys()) {
    if (parents.has(index >> 1)) continue;
    const children = [index & ~1, index | 1].map((child) => leaves.get(child) ?? transcript.bytes(32));
    parents.set(index >> 1, taggedHash(tags.node, concat(...children)));
  }
  return rootAbove(transcript, width / 2, parents);
}

/**
 * The transcript has reached the proof, and its chain has what that is bound to. S must be a power of two. It leaves vectors to be wiped.
 * @type {(sizes: Sizes, statement: Statement, transcript: Transcript) => boolean}
 */
export function proves({ L, S, T, G }, statement, transcript) {
  const [K, R] = [L + T + 3, Math.ceil(statement.trits / L)];
  const [U, height] = [3 * K - L - 2, R + 3 * repetitions];
  const chain = transcript.chain.absorbNumbers(statement.trits, L, S, T, G);
  const root = transcript.sentBytes(32);
  const alphas = transcript.drawnRows(repetitions, R);
  const [sigmas] = transcript.sentRows(1, repetitions);
  const weights = transcript.drawnRows(repetitions, statement.equations);
  const quotients = transcript.sentRows(repetitions, U);
  const zeta = transcript.drawnPowers(U);
  const atZeta = transcript.sentRows(height + folds, 3);
  const gammas = transcript.drawnRows(folds, height);
  const foldedRows = transcript.sentRows(folds, K);
  transcript.sentBytes(4);
  const hasNonce = (256 * chain.digest[0] + chain.digest[1]) >> (16 - G) === 0;
  const columns = drawFrom(chain).distinct(T, S);

  const zetaTo = (/** @type {number} */ exponent) => Float64Array.from(zeta, (plane) => plane[exponent]);
  const overL = power(L, q - 2);
  const lagrange = zeta.map((plane) => addScaled(vector(L), mirrored(plane.subarray(0, L)), overL));
  const notTrits = atZeta.slice(0, R).map((w) => cubic.minus(cubic.times(w, cubic.times(w, w)), w));
  const areEquationsMet = quotients.every((F, c) => {
    const { onTrits, constant } = statement.transpose(weights[c]);
    const sumOnH = inRows(F, L).reduce((sum, [first], i) => reduce(sum + (i % 2 === 0 ? first : -first)), 0);
    const masks = [0, L, U - K].map((shift, i) => cubic.times(zetaTo(shift), atZeta[R + 3 * c + i]));
    const linear = inRows(onTrits, L).map((row, i) => cubic.times(cubic.dot([row], lagrange), atZeta[i]));
    const rest = [...masks, ...linear].reduce((left, term) => cubic.minus(left, term), cubic.dot([F], zeta));
    return reduce(multiply(sumOnH, L) + constant - sigmas[c]) === 0 && isSame(cubic.times(cubic.plus(zetaTo(L), cubic.one), rest), mixed(alphas[c], notTrits));
  });
  const areFoldsRight = foldedRows.every((f, d) => isSame(cubic.dot([f], zeta), cubic.plus(mixed(gammas[d], atZeta), atZeta[height + d])));

  const opened = inRows(transcript.elements(T * height), height);
  const leaves = new Map(columns.map((/** @type {number} */ column, /** @type {number} */ i) => {
    const powers = powersOf(pointAt(S, column), K);
    const masks = foldedRows.map((f, d) => reduce(innerProduct(f, powers) - innerProduct(gammas[d], opened[i])));
    return [column, leafOf(transcript.bytes(saltSize), Float64Array.from([...opened[i], ...masks]))];
  }));
  return hasNonce && areEquationsMet && areFoldsRight && equal(rootAbove(transcript, S, leaves), root) && transcript.isAtItsEnd;
}
