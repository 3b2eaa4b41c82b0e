// The NTT and its points, as in "Points" of docs/cryptography.md.
import { add, inverse, mul, power, powers, q, sub } from "./field.js";

const root = (size) => power(5, (q - 1) / (2 * size));

function reverseBits(index, size) {
  let reversed = 0;
  for (let bit = 1; bit < size; bit *= 2) reversed = 2 * reversed + (index & bit ? 1 : 0);
  return reversed;
}

/** Gives the point at which entry j of an NTT evaluates a polynomial. */
export const point = (size, j) => power(root(size), 2 * reverseBits(j, size) + 1);

const tables = new Map();

function twiddles(size) {
  if (!tables.has(size)) {
    const table = (x) => powers(x, size).map((_, i, all) => all[reverseBits(i, size)]);
    tables.set(size, { forward: table(root(size)), back: table(inverse(root(size))), scale: inverse(size) });
  }
  return tables.get(size);
}

/** Gives a polynomial's values at the points of the NTT of its length. */
export function ntt(coefficients) {
  const v = coefficients.slice();
  const { forward } = twiddles(v.length);
  for (let blocks = 1, half = v.length >> 1; half >= 1; blocks <<= 1, half >>= 1) {
    for (let block = 0; block < blocks; block++) {
      const twiddle = forward[blocks + block];
      for (let i = 2 * block * half, end = i + half; i < end; i++) {
        const product = mul(v[i + half], twiddle);
        v[i + half] = sub(v[i], product);
        v[i] = add(v[i], product);
      }
    }
  }
  return v;
}

/** Gives the coefficients of the product of two polynomials, from their NTTs. */
export function product(a, b) {
  const { back, scale } = twiddles(a.length);
  const v = new Float64Array(a.length);
  for (let i = 0; i < v.length; i++) v[i] = mul(mul(a[i], b[i]), scale);
  for (let blocks = v.length >> 1, half = 1; blocks >= 1; blocks >>= 1, half <<= 1) {
    for (let block = 0; block < blocks; block++) {
      const twiddle = back[blocks + block];
      for (let i = 2 * block * half, end = i + half; i < end; i++) {
        const difference = sub(v[i], v[i + half]);
        v[i] = add(v[i], v[i + half]);
        v[i + half] = mul(difference, twiddle);
      }
    }
  }
  return v;
}

/** Gives the NTT of a(1/X). Multiplying by that is the transpose of multiplying by a(X). */
export const transposed = (a) => ntt(a).reverse();
