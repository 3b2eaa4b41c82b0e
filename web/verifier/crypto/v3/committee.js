// Keys, dealings and shares: docs/cryptography-3-committee.md, whose letters this keeps. `smudged` is K′.
import { list } from "../../bytes.js";
import { chain, chain3 } from "../chain.js";
import { onOnePolynomial } from "../committee.js";
import { bigQ, packedLength, unpack } from "../field.js";
import { transposed } from "../ntt.js";
import { verifyProof } from "../proof.js";
import { placeValues, Statement } from "../statement.js";

/** @import { Expression } from "../statement.js" */
/** @typedef {ReturnType<typeof committeeOf>} Committee */

const toy = [
  { upTo: 4096, L: 64, S: 512, T: 19, G: 8 },
  { upTo: Infinity, L: 128, S: 1024, T: 18, G: 8 },
];
const shareSizes = {
  toy,
  standard: [
    { upTo: 32768, L: 256, S: 16384, T: 41, G: 10 },
    { upTo: 131072, L: 512, S: 16384, T: 48, G: 12 },
    { upTo: Infinity, L: 1024, S: 16384, T: 60, G: 12 },
  ],
};
const dealingSizes = {
  toy,
  standard: [
    { upTo: 524288, L: 1024, S: 8192, T: 81, G: 12 },
    { upTo: Infinity, L: 2048, S: 16384, T: 79, G: 12 },
  ],
};

/**
 * Works out "Constants", and draws the public polynomials, as `transposed` gives them.
 * @param {{profile: string, network: Uint8Array, digest: Uint8Array, N: number, n: number, t: number, K: number, beta: bigint, locked: boolean}} job
 */
export function committeeOf(job) {
  const { network, digest, N, n, t, K, locked } = job;
  const smudged = K > N ? N * Math.ceil(K / N) : K;
  const phi = BigInt(2 * t + 1);
  const sigma = BigInt(2 * t * (2 * N + 1) + 1);
  /** @type {(unit: bigint) => number} */
  const digitsAbove = (unit) => (unit * phi < bigQ ? 1 + digitsAbove(unit * phi) : 0);
  const [ell, p] = [digitsAbove(phi), digitsAbove(sigma)];
  const plane = Math.min(smudged, N);
  const runs = Math.ceil(smudged / plane / ell);
  const lines = { A1: N, C: Math.ceil(N / p), A4: Math.ceil(N / ell), A3: runs * plane, A2: N + smudged };
  const length = Object.values(lines).reduce((a, b) => a + b);

  /** @param {import("../chain.js").Chain} source */
  const uniform = (source) => transposed(source.draw().elements(N));
  /** @type {(line: string, count: number) => Float64Array[]} */
  const h = (line, count) => list(count, (i) => uniform(chain3("polynomial-h", network, line, i)));
  return {
    ...job,
    ...{ smudged, phi, sigma, ell, p, plane, lines },
    seats: locked ? n + 1 : n,
    slice: { length, xAt: length - lines.A2, xLength: lines.A2 },
    a: uniform(chain3("polynomial-a", digest)),
    g: uniform(chain("polynomial-g", network)),
    h: { A4: h("A4", 1)[0], A3: h("A3", runs), A2: h("A2", 1 + smudged / plane) },
  };
}

/**
 * Gives P, from either form of a key.
 * @param {{N: number}} job
 * @param {Uint8Array} bytes
 */
export const readOperatorKey = ({ N }, bytes) => unpack(bytes, bytes.length === packedLength(N) ? N : 3 * N).subarray(0, N);

/**
 * @param {Committee} job
 * @param {Float64Array} slice
 */
export function linesOf({ lines }, slice) {
  let at = 0;
  return Object.fromEntries(Object.entries(lines).map(([name, length]) => [name, slice.subarray(at, (at += length))]));
}

/**
 * Gives unit·Σ φ^i·(part i of v), for v's first `count` parts of some length.
 * @param {Statement} s
 * @param {Committee} job
 * @param {Expression} v
 * @param {{unit: bigint, count: number, length: number}} digits
 */
function stacked(s, { phi }, v, { unit, count, length }) {
  return s.sum(...list(count, (i) => s.scaled(unit * phi ** BigInt(i), s.part(v, i * length, length))));
}

/**
 * Gives unit·fold_count(v).
 * @type {(s: Statement, job: Committee, unit: bigint, count: number, v: Expression) => Expression}
 */
const fold = (s, job, unit, count, v) => stacked(s, job, s.joined(v, s.scaled(-1, v)), { unit, count, length: Math.ceil(job.N / count) });

/**
 * Appends r, e2, e3 and e5 to the witness. Gives the equations of A4 and A3, x, and a way to make the equation of another line.
 * @param {Statement} s
 * @param {Committee} job
 * @param {Float64Array} slice
 */
function opening(s, job, slice) {
  const { N, phi, ell, plane, lines, h } = job;
  const sent = linesOf(job, slice);
  const [r, e2, e3, e5] = [N, lines.A2, lines.A3, lines.A4].map((length) => s.witness(length));
  /** @type {(line: Float64Array, multiplier: Float64Array, ...terms: Expression[]) => Expression} */
  const equation = (line, multiplier, ...terms) => s.less(s.sum(s.part(s.times(multiplier, r), 0, line.length), ...terms), s.known(line));

  const A4 = equation(sent.A4, h.A4, e5, fold(s, job, phi, ell, s.part(e2, 0, N)));
  const A3 = h.A3.map((multiplier, u) => {
    const count = Math.min(ell, job.smudged / plane - u * ell);
    const run = stacked(s, job, s.part(e2, N + u * ell * plane, count * plane), { unit: phi, count, length: plane });
    return equation(sent.A3.subarray(u * plane, (u + 1) * plane), multiplier, s.part(e3, u * plane, plane), run);
  });
  const products = s.joined(...h.A2.map((multiplier) => s.times(multiplier, r)));
  return { sent, r, equation, A4, A3, x: s.less(s.known(sent.A2), s.part(products, 0, lines.A2), e2) };
}

/**
 * Throws unless the dealing's proof holds.
 * @param {Committee} job
 * @param {Float64Array[]} keys each seat's
 * @param {number} dealer
 * @param {{b: Float64Array, slices: Float64Array[], bound: Uint8Array, proof: Uint8Array}} dealing
 */
export function verifyDealing(job, keys, dealer, dealing) {
  const { N, n, smudged } = job;
  const s = new Statement();
  const [secret, e, E] = [s.witness(N), s.witness(N), s.digits(smudged, job.beta)];
  s.output(s.less(e, s.times(job.a, secret), s.known(dealing.b)));
  const shares = dealing.slices.map((slice, i) => {
    const { sent, r, equation, A4, A3, x } = opening(s, job, slice);
    const [e1, e4] = [s.witness(N), s.witness(job.lines.C)];
    s.output(equation(sent.A1, job.g, e1), equation(sent.C, transposed(keys[i]), e4, fold(s, job, job.sigma, job.p, r)), A4, ...A3);
    return x;
  });
  const padded = job.locked ? s.sum(E, s.part(shares[n], N, smudged)) : E;
  onOnePolynomial(s, job, [s.joined(secret, padded), ...shares.slice(0, n)]);
  verifyProof(job.profile, s, chain3("dealing-proof", job.digest, dealer, dealing.bound), dealing.proof, { sizes: dealingSizes });
}

/**
 * Throws unless the share is this seat's answer to the total.
 * @param {Committee} job
 * @param {{keyDigest: Uint8Array, member: number, slice: Uint8Array}} seat with its summed slice, packed
 * @param {import("./total.js").Total} total
 * @param {Uint8Array} value
 * @param {Uint8Array} proof
 */
export function verifyShare(job, { keyDigest, member, slice }, total, value, proof) {
  const { N } = job;
  const head = (11 * N) / 64;
  const s = new Statement();
  const { sent, equation, A4, A3, x } = opening(s, job, unpack(slice, job.slice.length));
  s.output(equation(sent.A1.subarray(0, head), job.g, s.witness(head)), A4, ...A3);
  const secret = s.part(x, 0, N);
  const products = s.joined(...total.sums.map(({ c1, from, to }) => s.part(s.times(transposed(c1), secret), from, to - from)));
  s.output(s.less(s.sum(products, s.part(x, N, products.length)), s.known(unpack(value, products.length))));
  const bound = chain3("share-proof", job.digest, keyDigest, member, chain3("slice", slice).digest);
  verifyProof(job.profile, s, bound, proof, { sizes: shareSizes, places: placeValues(BigInt(job.t)), late: [total.digest, value] });
}
