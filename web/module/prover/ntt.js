// The number-theoretic transform. It splits its modulus again and again,
// X^2m - r² into X^m - r and X^m + r. Number the moduli as in a heap, with X^n + 1
// as node 1. Node k is then X^m - constants[k], whatever n is.

import { addScaled, multiply, power, q, reduce, vector } from "./field.js";

const generator = 5;
const nodes = 8192;

/** A node's constant is the product of those of its bits. */
function constantsOf(base) {
  const table = new Float64Array(nodes).fill(1);
  for (let bit = 1; bit < nodes; bit *= 2) {
    const root = power(base, (q - 1) / (2 * bit));
    for (let rest = 0; rest < bit; rest++) table[bit + rest] = reduce(multiply(root, table[rest]));
  }
  return table;
}

const constants = constantsOf(generator);
const inverses = constantsOf(power(generator, q - 2));

/** Returns point j of the transform of some size. */
export function pointOf(size, j) {
  return constants[size + j];
}

/** Replaces a polynomial with its values at the roots of a node's modulus, whose degree is its length. */
export function evaluate(values, node = 1) {
  for (let half = values.length >> 1; half > 0; half >>= 1, node *= 2) {
    for (let start = 0, k = node; start < values.length; start += 2 * half, k++) {
      const twiddle = constants[2 * k];
      for (let i = start; i < start + half; i++) {
        const x = values[i], y = multiply(values[i + half], twiddle);
        values[i] = reduce(x + y);
        values[i + half] = reduce(x - y);
      }
    }
  }
  return values;
}

/** Returns the polynomial modulo X^n + 1 that has these values, and overwrites them. */
export function interpolate(values) {
  for (let half = 1, node = values.length >> 1; node > 0; half *= 2, node >>= 1) {
    for (let start = 0, k = node; start < values.length; start += 2 * half, k++) {
      const twiddle = inverses[2 * k];
      for (let i = start; i < start + half; i++) {
        const x = values[i], y = values[i + half];
        values[i] = reduce(x + y);
        values[i + half] = reduce(multiply(reduce(x - y), twiddle));
      }
    }
  }
  return addScaled(vector(values.length), values, power(values.length, q - 2));
}
