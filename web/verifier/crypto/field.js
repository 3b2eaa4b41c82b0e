// Arithmetic modulo q, as in "Notation" of docs/cryptography.md. An element is a
// whole Number from 0 to q - 1, and a vector is a Float64Array. A verifier has no
// secrets, so none of this is constant-time.
import { need } from "../bytes.js";

export const q = 2 ** 51 - 2 ** 17 + 1;
export const bigQ = BigInt(q);

export function add(a, b) {
  const sum = a + b;
  return sum >= q ? sum - q : sum;
}

export function sub(a, b) {
  const difference = a - b;
  return difference < 0 ? difference + q : difference;
}

const splitter = 2 ** 27 + 1;

// A product has 102 bits and a double 53, so this follows Dekker: a·b is exactly
// rounded + error. The quotient is off by at most one, and as q = 2^51 - 2^17 + 1,
// taking quotient·q away term by term leaves a whole number that fits at each step.
export function mul(a, b) {
  const aSplit = splitter * a;
  const aHigh = aSplit - (aSplit - a);
  const aLow = a - aHigh;
  const bSplit = splitter * b;
  const bHigh = bSplit - (bSplit - b);
  const bLow = b - bHigh;
  const rounded = a * b;
  const error = aHigh * bHigh - rounded + aHigh * bLow + aLow * bHigh + aLow * bLow;
  const quotient = Math.floor(rounded / q);
  const rest = rounded - quotient * 2 ** 51 + quotient * 2 ** 17 - quotient + error;
  if (rest < 0) return rest + q;
  return rest >= q ? rest - q : rest;
}

/** Gives the element for any integer, whether a Number or a BigInt. */
export const reduce = (integer) => Number(((BigInt(integer) % bigQ) + bigQ) % bigQ);

export function power(base, exponent) {
  let result = 1;
  for (let left = exponent, square = base; left > 0; left = Math.floor(left / 2), square = mul(square, square)) {
    if (left % 2 === 1) result = mul(result, square);
  }
  return result;
}

export const inverse = (a) => power(a, q - 2);

/** Gives Σ a[i]·b[i] over the entries of a. */
export function dot(a, b) {
  let sum = 0;
  for (let i = 0; i < a.length; i++) sum = add(sum, mul(a[i], b[i]));
  return sum;
}

/** Adds a vector to the start of `sum`. */
export function addTo(sum, vector) {
  for (let i = 0; i < vector.length; i++) sum[i] = add(sum[i], vector[i]);
}

/** Gives 1, x, x², … as `count` entries. */
export function powers(x, count) {
  const all = new Float64Array(count).fill(1);
  for (let i = 1; i < count; i++) all[i] = mul(all[i - 1], x);
  return all;
}

/** Cuts a vector into rows of `length`, of which the last may be shorter. */
export function rows(vector, length) {
  return Array.from({ length: Math.ceil(vector.length / length) }, (_, i) => vector.subarray(i * length, (i + 1) * length));
}

export const packedLength = (count) => Math.ceil((51 * count) / 8);

// Packing moves an element as 24 bits and then 27, so that the bits in hand fit a double.
export function pack(vector) {
  const bytes = new Uint8Array(packedLength(vector.length));
  let held = 0, unit = 1, at = 0;
  const put = (value, range) => {
    held += value * unit;
    for (unit *= range; unit >= 256; unit /= 256, held = Math.floor(held / 256)) bytes[at++] = held % 256;
  };
  for (const element of vector) {
    put(element % 2 ** 24, 2 ** 24);
    put(Math.floor(element / 2 ** 24), 2 ** 27);
  }
  if (unit > 1) bytes[at] = held;
  return bytes;
}

export function unpack(bytes, count) {
  need(bytes.length === packedLength(count), "a vector has the wrong length");
  let held = 0, unit = 1, at = 0;
  const get = (range) => {
    for (; unit < range; unit *= 256) held += bytes[at++] * unit;
    const rest = Math.floor(held / range);
    const value = held - rest * range;
    held = rest;
    unit /= range;
    return value;
  };
  const vector = new Float64Array(count);
  for (let i = 0; i < count; i++) {
    vector[i] = get(2 ** 24) + get(2 ** 27) * 2 ** 24;
    need(vector[i] < q, "an element is not below q");
  }
  need(held === 0, "a padding bit is set");
  return vector;
}
