// The extension field E. An element [a0, a1, a2] is a0 + a1·θ + a2·θ², where θ³ = 2.
import * as base from "./field.js";

export const zero = [0, 0, 0];
export const one = [1, 0, 0];
export const theta = [0, 1, 0];

export const add = (a, b) => [base.add(a[0], b[0]), base.add(a[1], b[1]), base.add(a[2], b[2])];
export const sub = (a, b) => [base.sub(a[0], b[0]), base.sub(a[1], b[1]), base.sub(a[2], b[2])];
export const scale = (a, x) => [base.mul(a[0], x), base.mul(a[1], x), base.mul(a[2], x)];
export const equal = (a, b) => a[0] === b[0] && a[1] === b[1] && a[2] === b[2];

export function mul(a, b) {
  const third = base.add(base.mul(a[1], b[2]), base.mul(a[2], b[1]));
  const fourth = base.mul(a[2], b[2]);
  return [
    base.add(base.mul(a[0], b[0]), base.add(third, third)),
    base.add(base.add(base.mul(a[0], b[1]), base.mul(a[1], b[0])), base.add(fourth, fourth)),
    base.add(base.add(base.mul(a[0], b[2]), base.mul(a[1], b[1])), base.mul(a[2], b[0])),
  ];
}

/** Gives a³ - a, which is zero just for trits. */
export const cubeLessItself = (a) => sub(mul(mul(a, a), a), a);

/** Reads a vector as elements of E. */
export const elements = (vector) => base.rows(vector, 3).map((element) => Array.from(element));

// A long list of elements is kept as three vectors, one for each component.

export const components = (count) => [new Float64Array(count), new Float64Array(count), new Float64Array(count)];
export const get = (parts, i) => [parts[0][i], parts[1][i], parts[2][i]];

export function set(parts, i, a) {
  parts[0][i] = a[0];
  parts[1][i] = a[1];
  parts[2][i] = a[2];
}

/** Gives 1, x, x², … in components. */
export function powers(x, count) {
  const parts = components(count);
  for (let i = 0, next = one; i < count; i++, next = mul(next, x)) set(parts, i, next);
  return parts;
}

/** Gives Σ vector[i]·parts[i]. With a point's powers, that evaluates a polynomial. */
export const dot = (vector, parts) => parts.map((part) => base.dot(vector, part));
