// The cubic extension, where θ³ = 2. One element is a vector of its three parts.
// A table of them is three vectors, or planes: one for each part. A table of field elements needs only the first.

import { add, addProducts, addScaled, multiply, reduce, vector } from "./field.js";

export const one = Float64Array.of(1, 0, 0);
export const theta = Float64Array.of(0, 1, 0);

// For each product of parts: which two, the part that it adds to, and 2 if it has wrapped around.
const terms = [0, 1, 2].flatMap((i) => [0, 1, 2].map((j) => ({ i, j, part: (i + j) % 3, wrap: i + j > 2 ? 2 : 1 })));

/** So many entries of three tables stay in the nearest cache. */
const dotRun = 256;

export function plus(a, b, sign = 1) {
  return add(add(vector(3), a), b, sign);
}

export function minus(a, b) {
  return plus(a, b, -1);
}

export function times(a, b) {
  const product = vector(3);
  for (const { i, j, part, wrap } of terms) product[part] = reduce(product[part] + wrap * multiply(a[i], b[j]));
  return product;
}

export function table(length) {
  return [vector(length), vector(length), vector(length)];
}

const termsFor = (planes) => terms.slice(0, 3 * planes.length);

/** Multiplies two tables entry by entry. The first may be of field elements. */
export function products(a, b) {
  const result = table(a[0].length);
  for (const { i, j, part, wrap } of termsFor(a)) addProducts(result[part], a[i], b[j], wrap);
  return result;
}

/** Returns total(products(a, b)), without making that table. */
export function dot(a, b) {
  const sums = table(Math.min(a[0].length, dotRun));
  for (let at = 0; at < a[0].length; at += dotRun) {
    const [x, y] = [a, b].map((planes) => planes.map((plane) => plane.subarray(at, at + dotRun)));
    for (const { i, j, part, wrap } of termsFor(a)) addProducts(sums[part], x[i], y[j], wrap);
  }
  return total(sums);
}

/** Adds a public multiple of source, which may be of field elements, to sum. */
export function addMultiple(sum, source, factor) {
  for (const { i, j, part, wrap } of termsFor(source)) addScaled(sum[part], source[i], reduce(wrap * factor[j]));
  return sum;
}

export function total(planes) {
  const sum = vector(3);
  planes.forEach((plane, part) => {
    for (let i = 0; i < plane.length; i++) sum[part] = reduce(sum[part] + plane[i]);
  });
  return sum;
}

/** Returns scale·eq(point, i) for each i below length: a factor point[j] if bit j of i is set, and 1 - point[j] if not. */
export function eqTable(scale, point, length) {
  const planes = table(1 << point.length);
  const range = (from, to) => planes.map((plane) => plane.subarray(from, to));
  planes.forEach((plane, part) => (plane[0] = scale[part]));
  point.forEach((coordinate, j) => {
    const unset = range(0, 1 << j);
    const set = addMultiple(range(1 << j, 2 << j), unset, coordinate);
    unset.forEach((plane, part) => add(plane, set[part], -1));
  });
  return range(0, length);
}
