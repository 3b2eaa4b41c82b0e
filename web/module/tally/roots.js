// Finds numbers from the sums of their powers, modulo q. A polynomial is its coefficients from the lowest up, with no zero on top.

import { multiply, power, q, reduce } from "../prover/field.js";

/** q − 1 is 2^17 times an odd number. */
const twos = 17;
const oddPart = (q - 1) / 2 ** twos;
/** Its order is 2^17, since 5 is no square. */
const unity = power(5, oddPart);

/** A try fails to part two given roots once in 2^17. */
const mostTries = 8;

/** @param {number} x */
export const inverse = (x) => power(x, q - 2);

/** @param {Float64Array} f */
function trimmed(f) {
  let length = f.length;
  while (length > 0 && f[length - 1] === 0) length--;
  return f.subarray(0, length);
}

/** Adds factor times the first entries of source to sum, from some place on. @type {(sum: Float64Array, at: number, source: Float64Array, entries: number, factor: number) => void} */
function addMultiple(sum, at, source, entries, factor) {
  for (let i = 0; i < entries; i++) sum[at + i] = reduce(sum[at + i] + multiply(factor, source[i]));
}

/**
 * @param {Float64Array} f
 * @param {Float64Array} by whose top coefficient is 1
 */
function divide(f, by) {
  const [work, degree] = [f.slice(), by.length - 1];
  for (let at = work.length - by.length; at >= 0; at--) addMultiple(work, at, by, degree, -work[at + degree]);
  return { quotient: work.subarray(degree), remainder: trimmed(work.subarray(0, degree)) };
}

/** f's top coefficient must be 1, as the result's is. @type {(f: Float64Array, g: Float64Array) => Float64Array} */
function commonDivisor(f, g) {
  if (g.length === 0) return f;
  const scale = inverse(g[g.length - 1]);
  const monic = g.map((x) => reduce(multiply(x, scale)));
  return commonDivisor(monic, divide(f, monic).remainder);
}

/** Returns g² modulo f, times X + shift if that is given. @type {(g: Float64Array, f: Float64Array, shift?: number) => Float64Array} */
function squared(g, f, shift) {
  const square = new Float64Array(2 * g.length);
  for (let i = 0; i < g.length; i++) {
    addMultiple(square, i, g, i, reduce(2 * g[i]));
    square[2 * i] = reduce(multiply(g[i], g[i]));
  }
  if (shift === undefined) return divide(square, f).remainder;
  const product = new Float64Array(square.length + 1);
  product.set(square, 1);
  addMultiple(product, 0, square, square.length, shift);
  return divide(product, f).remainder;
}

/**
 * Returns h, h², h⁴ and so on modulo f, where h is the power of X + shift that is a 2^17th root of unity at each of f's roots.
 * The shift is random, so that no voters can choose rankings that it fails to part.
 * @param {Float64Array} f
 */
function newLadder(f) {
  const shift = reduce(Math.floor(Math.random() * q));
  const ladder = [[...oddPart.toString(2)].reduce((g, bit) => squared(g, f, bit === "1" ? shift : undefined), /** @type {Float64Array} */ (Float64Array.of(1)))];
  while (ladder.length < twos) ladder.push(squared(ladder[ladder.length - 1], f));
  return ladder;
}

/**
 * Factors f by the values of a ladder's rungs, from the top. The square of the top rung is unity^exponent at every root of f, so the rung
 * has one of two values. One ladder thus does the work of 17 levels of Cantor and Zassenhaus's method.
 * @type {(f: Float64Array, ladder: Float64Array[], exponent: number) => Float64Array[]}
 */
function factorsOf(f, ladder, exponent) {
  if (f.length === 1) return [];
  if (f.length === 2 || ladder.length === 0) return [f];
  const rungs = ladder.map((rung) => divide(rung, f).remainder);
  const top = new Float64Array(f.length);
  top.set(rungs.pop() ?? []);
  top[0] = reduce(top[0] - power(unity, exponent / 2));
  const factor = commonDivisor(f, trimmed(top));
  return [...factorsOf(factor, rungs, exponent / 2), ...factorsOf(divide(f, factor).quotient, rungs, (exponent + 2 ** twos) / 2)];
}

/** @type {(f: Float64Array, tries?: number) => number[]} */
function distinctRoots(f, tries = 0) {
  if (f.length === 2) return [-f[0]];
  if (tries === mostTries) throw new Error("these are not the sums of any rankings");
  return factorsOf(f, newLadder(f), 0).flatMap((factor) => distinctRoots(factor, tries + 1));
}

/**
 * Returns the b numbers, from 0 to q − 1 and rising, whose first b powers have these sums.
 * @param {number[]} sums
 */
export function numbersWithSums(sums) {
  // Newton's identities give the polynomial whose roots they are, from the top down.
  const top = [1];
  for (let i = 1; i <= sums.length; i++) {
    const total = top.reduce((sum, coefficient, j) => reduce(sum + multiply(coefficient, reduce(sums[i - 1 - j]))), 0);
    top.push(reduce(multiply(total, inverse(-i))));
  }
  /** @type {Float64Array} */
  let f = Float64Array.from(top.reverse());
  const repeats = commonDivisor(f, f.subarray(1).map((x, i) => reduce(multiply(x, i + 1))));
  const numbers = [];
  for (const root of distinctRoots(divide(f, repeats).quotient)) {
    for (let next; (next = divide(f, Float64Array.of(-root, 1))).remainder.length === 0; f = next.quotient) numbers.push((root + q) % q);
  }
  return numbers.sort((a, b) => a - b);
}
