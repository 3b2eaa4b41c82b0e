// Arithmetic modulo the prime q = 2^51 - 2^17 + 1, in doubles. An element is an
// integer within about ±q/2, and a vector is a Float64Array of them.
//
// JavaScript promises nothing about time, so this follows what engines do. They
// keep a small integer in one way and any other number in another, except inside
// a Float64Array, and their % takes longer for some operands. So a secret stays in
// a Float64Array, meets only +, -, * and Math.floor, and is passed only to functions
// that are small enough to be inlined. Nothing branches on one.

export const q = 2251799813554177;
const overQ = 1 / q;

/** Adding 1.5·2^52 pushes the fraction out of a double. */
function round(x) {
  return x + 6755399441055744 - 6755399441055744;
}

/** Takes any integer within ±2^53. */
export function reduce(x) {
  return x - q * round(x * overQ);
}

/**
 * Returns a·b modulo q, within ±q. The rounded product less a multiple of q is exact
 * if q's three terms are taken one at a time. What the rounding lost is Dekker's
 * sum over the operands' halves, which are short enough to multiply exactly.
 */
export function multiply(a, b) {
  const product = a * b;
  const quotient = round(product * overQ);
  const wideA = 134217729 * a, highA = wideA - (wideA - a), lowA = a - highA;
  const wideB = 134217729 * b, highB = wideB - (wideB - b), lowB = b - highB;
  const lost = highA * highB - product + highA * lowB + lowA * highB + lowA * lowB;
  return product - quotient * 2251799813685248 + quotient * 131072 - quotient + lost;
}

/** For public values. */
export function power(base, exponent) {
  let result = 1;
  for (let rest = exponent; rest > 0; rest = Math.floor(rest / 2)) {
    if (rest % 2 === 1) result = reduce(multiply(result, base));
    base = reduce(multiply(base, base));
  }
  return result;
}

let lent = [];

/** Returns zeros, which may hold secrets until the next wipe. */
export function vector(length) {
  return wipedLater(new Float64Array(length));
}

export function wipedLater(array) {
  lent.push(array);
  return array;
}

/** Clears every vector. The engine may have left copies, which nothing can reach. */
export function wipe() {
  for (const array of lent) array.fill(0);
  lent = [];
}

/** Cuts parts of these lengths off the front of a vector. They share its memory. */
export function cut(whole, ...lengths) {
  let at = 0;
  return lengths.map((length) => whole.subarray(at, (at += length)));
}

/** Adds sign·source to the front of sum. The sign is a small public integer. */
export function add(sum, source, sign = 1) {
  for (let i = 0; i < source.length; i++) sum[i] = reduce(sum[i] + sign * source[i]);
  return sum;
}

/** Adds factor·source to sum, from an offset on. The factor is public. */
export function addScaled(sum, source, factor, offset = 0) {
  for (let i = 0; i < source.length; i++) sum[offset + i] = reduce(sum[offset + i] + multiply(source[i], factor));
  return sum;
}

/** Adds times·a·b to the front of sum, entry by entry. times is 1 or 2. */
export function addProducts(sum, a, b, times = 1) {
  for (let i = 0; i < a.length; i++) sum[i] = reduce(sum[i] + times * multiply(a[i], b[i]));
  return sum;
}

/** Adds the inner product of a and b to one entry of sums. */
export function addDot(sums, at, a, b) {
  for (let i = 0; i < a.length; i++) sums[at] = reduce(sums[at] + multiply(a[i], b[i]));
}

export function powersOf(base, length) {
  const powers = vector(length).fill(1);
  for (let i = 1; i < length; i++) powers[i] = reduce(multiply(powers[i - 1], base));
  return powers;
}

/** Writes each element, taken from 0 to q - 1, as its low 32 bits and then its high 19. */
export function toWords(words, elements) {
  for (let i = 0; i < elements.length; i++) {
    const x = elements[i] - q * Math.floor(elements[i] * overQ);
    const high = Math.floor(x * 2 ** -32);
    words[2 * i] = x - high * 2 ** 32;
    words[2 * i + 1] = high;
  }
  return words;
}

const bitsEach = 51;

/** Returns public elements in their wire form: 51 bits each, the least significant first. */
export function pack(elements) {
  const bytes = new Uint8Array(Math.ceil((elements.length * bitsEach) / 8));
  const words = toWords(new Int32Array(2 * elements.length), elements);
  let at = 0, pending = 0, count = 0;
  const put = (value, width) => {
    pending |= value << count;
    for (count += width; count >= 8; count -= 8, pending >>>= 8) bytes[at++] = pending;
  };
  for (let i = 0; i < words.length; i += 2) {
    put(words[i] & 0xffff, 16);
    put(words[i] >>> 16, 16);
    put(words[i + 1], 19);
  }
  if (count > 0) bytes[at] = pending;
  return bytes;
}

/** Undoes pack, for bytes whose digest has been checked. */
export function unpack(bytes, length) {
  let at = 0, pending = 0, count = 0;
  const take17 = () => {
    for (; count < 17; count += 8) pending |= bytes[at++] << count;
    const value = pending & 0x1ffff;
    pending >>>= 17;
    count -= 17;
    return value;
  };
  const elements = vector(length);
  for (let i = 0; i < length; i++) elements[i] = reduce(take17() + take17() * 2 ** 17 + take17() * 2 ** 34);
  return elements;
}
