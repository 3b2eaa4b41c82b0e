// "Rankings" in docs/cryptography-3-ballots.md. A polynomial lists its coefficients from the highest, which is not zero.
import { list, need } from "../../bytes.js";
import { add, inverse, mul, q, sub } from "../field.js";

/** @param {number[]} f */
const stripped = (f) => (f.some(Boolean) ? f.slice(f.findIndex(Boolean)) : []);

/** Gives the quotient and the remainder. g must be monic. @type {(f: number[], g: number[]) => number[][]} */
function divided(f, g) {
  const rest = [...f];
  const steps = Math.max(0, f.length - g.length + 1);
  for (let i = 0; i < steps; i++) {
    for (let j = 1; j < g.length; j++) rest[i + j] = sub(rest[i + j], mul(rest[i], g[j]));
  }
  return [rest.slice(0, steps), stripped(rest.slice(steps))];
}

/** @type {(f: number[], g: number[]) => number[]} */
function times(f, g) {
  const product = list(Math.max(0, f.length + g.length - 1), () => 0);
  for (let i = 0; i < f.length; i++) {
    for (let j = 0; j < g.length; j++) product[i + j] = add(product[i + j], mul(f[i], g[j]));
  }
  return product;
}

/** @type {(f: number[], g: number[]) => number[]} */
const less = (f, g) => stripped(list(Math.max(f.length, g.length), (i) => sub(f.at(-1 - i) ?? 0, g.at(-1 - i) ?? 0)).reverse());

/** f must be monic. @type {(f: number[], g: number[]) => number[]} */
function gcd(f, g) {
  while (g.length > 0) {
    const monic = times(g, [inverse(g[0])]);
    [f, g] = [monic, divided(f, monic)[1]];
  }
  return f;
}

/** @type {(base: number[], exponent: number, modulus: number[]) => number[]} */
function raised(base, exponent, modulus) {
  if (exponent === 0) return [1];
  const half = raised(base, Math.floor(exponent / 2), modulus);
  return divided(times(half, exponent % 2 ? times(half, base) : half), modulus)[1];
}

/** Gives the roots of a product of different linear factors. @type {(f: number[], shift?: number) => number[]} */
function split(f, shift = 0) {
  if (f.length <= 2) return f.slice(1).map((constant) => sub(0, constant));
  const squares = gcd(f, less(raised([1, shift], (q - 1) / 2, f), [1]));
  return [squares, divided(f, squares)[0]].flatMap((factor) => split(factor, shift + 1));
}

/**
 * Gives a precinct's rankings, each as its options from the best down.
 * @param {{options: number, min: number, max: number}} question
 * @param {number[]} sums s_1…s_b
 */
export function rankingsOf({ options, min, max }, sums) {
  let c = [1];
  for (let i = 1; i <= sums.length; i++) c.push(mul(c.reduce((total, earlier, j) => sub(total, mul(earlier, sums[i - j - 1])), 0), inverse(i)));
  const roots = [];
  for (const root of split(gcd(c, less(raised([1, 0], q, c), [1, 0])))) {
    const factor = [1, sub(0, root)];
    for (; divided(c, factor)[1].length === 0; [c] = divided(c, factor)) roots.push(root);
  }
  need(roots.length === sums.length, "a precinct's sums are not those of its number of rankings");
  return roots.sort((a, b) => a - b).map((v) => {
    const [ranking, base] = [/** @type {number[]} */ ([]), BigInt(options + 1)];
    for (let rest = BigInt(v); rest > 0n; rest /= base) ranking.push(Number(rest % base) - 1);
    need(new Set([-1, ...ranking]).size > ranking.length && min <= ranking.length && ranking.length <= max, "a ranking is not one that the question allows");
    return ranking;
  });
}
