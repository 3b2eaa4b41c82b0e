// Checks the dealings of a locked poll: "Dealings" in docs/cryptography-3-committee.md, whose letters this keeps.
// Without that, keepers could log another poll's dealings for one with the same lock, and have its organiser open those.

import { Chain, Chain3 } from "../crypto/chain.js";
import { jobDigest } from "../crypto/job.js";
import { add, addProducts, addScaled, cut, multiply, power, q, reduce, unpack, vector, wipe } from "../prover/field.js";
import { evaluate, interpolate } from "../prover/ntt.js";
import { smudgingBound } from "../prover/slots.js";
import { drawFrom } from "../prover/stream.js";
import { innerProduct, mirrored, packedSize, proves, Transcript } from "./proofcheck.js";

/**
 * @typedef {Record<string, any>} Layout is what layoutOf gives, in lock.js.
 * @typedef {object} Setting is all that a poll's dealings have in common. Its polynomials are mirrored.
 * @property {Layout} layout
 * @property {number[]} places the place values of a smudging value's trits
 * @property {number[]} lambdas
 * @property {Record<"a" | "g" | "A4", Float64Array> & Record<"A3" | "A2" | "keys", Float64Array[]>} polynomials
 */

/** The first row that holds a witness gives its proof's sizes. */
const sizes = {
  standard: [{ most: 2 ** 19, L: 1024, S: 8192, T: 81, G: 12 }, { most: Infinity, L: 2048, S: 16384, T: 79, G: 12 }],
  toy: [{ most: 2 ** 12, L: 64, S: 512, T: 19, G: 8 }, { most: Infinity, L: 128, S: 1024, T: 18, G: 8 }],
};

/** @param {number[]} numbers */
const sum = (numbers) => numbers.reduce((total, n) => total + n, 0);

/** Powers of 3, and then what is left to reach the bound. @param {number} bound */
function placesUpTo(bound) {
  const places = [];
  while (sum(places) + 3 ** places.length < bound) places.push(3 ** places.length);
  return [...places, bound - sum(places)];
}

/** @type {(job: any, layout: Layout, keys: Uint8Array[]) => Setting} */
function settingOf(job, layout, keys) {
  const { degree, planes, ofNoise } = layout;
  const drawn = (/** @type {Chain} */ chain) => mirrored(drawFrom(chain).elements(vector(degree)));
  const h = (/** @type {string} */ line, /** @type {number} */ length) => Array.from({ length }, (_, i) => drawn(new Chain3("polynomial-h", job.network, line).absorbNumbers(i)));
  const points = [...Array(job.members.length + 1).keys()];
  return {
    layout,
    places: placesUpTo(Number(smudgingBound(job))),
    lambdas: points.map((j) => power(points.reduce((product, l) => (l === j ? product : reduce(multiply(product, j - l))), 1), q - 2)),
    polynomials: {
      a: drawn(new Chain3("polynomial-a", jobDigest(job))), g: drawn(new Chain("polynomial-g", job.network)),
      A4: h("A4", 1)[0], A3: h("A3", ofNoise.folded(planes)), A2: h("A2", 1 + planes), keys: keys.map((key) => mirrored(unpack(key, degree))),
    },
  };
}

/** The transpose of a sum of cut products: each term is a mirrored polynomial, and the weights of its product. @type {(degree: number, terms: Float64Array[][]) => Float64Array} */
const pulledBack = (degree, terms) => interpolate(terms.reduce((values, [polynomial, weights]) => addProducts(values, polynomial, evaluate(add(vector(degree), weights))), vector(degree)));

/** The transpose of packing digits into elements. A fold's digits wrap round once, and are then negated. @type {(onDigits: Float64Array, weights: Float64Array, radix: Layout, count: number) => void} */
function spread(onDigits, weights, { unit, base }, count) {
  for (let i = 0; i < count; i++) {
    const at = Math.min(i * weights.length, onDigits.length);
    const within = weights.subarray(0, onDigits.length - at);
    addScaled(onDigits, within, unit * base ** i, at);
    addScaled(onDigits, weights.subarray(within.length), -unit * base ** i, Math.max(0, i * weights.length - onDigits.length));
  }
}

/**
 * Hands the weights of one seat's four lines, and of its x, on to its trits.
 * @type {(setting: Setting, seat: number, onLines: Float64Array, onX: Float64Array, onTrits: Float64Array) => void}
 */
function transposeSeat({ layout: { degree, plane, planes, ofMask, ofNoise, lines }, polynomials }, seat, onLines, onX, onTrits) {
  const [a1, c, a4, a3] = cut(onLines, ...lines);
  const [r, e2, e3, e5, e1, e4] = cut(onTrits, degree, onX.length, a3.length, a4.length, degree, c.length);
  for (const [noise, line] of [[e1, a1], [e4, c], [e5, a4], [e3, a3]]) noise.set(line);
  const runs = cut(a3, ...polynomials.A3.map(() => plane));
  const masks = cut(add(e2, onX, -1), degree, ...Array(planes).fill(plane)); // x is A2 less its mask
  r.set(pulledBack(degree, [
    [polynomials.g, a1], [polynomials.keys[seat], c], [polynomials.A4, a4],
    ...runs.map((run, u) => [polynomials.A3[u], run]), ...masks.map((mask, i) => [polynomials.A2[i], mask]),
  ]));
  spread(r, c, ofMask, ofMask.count);
  spread(masks[0], a4, ofNoise, ofNoise.count);
  runs.forEach((run, u) => spread(e2.subarray(degree + u * ofNoise.count * plane), run, ofNoise, Math.min(ofNoise.count, planes - u * ofNoise.count)));
}

/**
 * Slices has each seat's five lines, of which the last is left out where it is zero.
 * @type {(setting: Setting, b: Float64Array, slices: Float64Array[]) => import("./proofcheck.js").Statement}
 */
function statementOf(setting, b, slices) {
  const { layout: { t, degree, plane, planes, lines }, places, lambdas, polynomials } = setting;
  const [smudged, fourLines, degrees] = [plane * planes, sum(lines), lambdas.length - t];
  const tritParts = [degree, degree, places.length * smudged, ...slices.map(() => 2 * degree + smudged + fourLines)];
  const equationParts = [degree, ...slices.map(() => fourLines), ...Array(degrees).fill(degree + smudged)];
  return {
    trits: sum(tritParts),
    equations: sum(equationParts),
    transpose(weights) {
      const onTrits = vector(sum(tritParts));
      const [s, e, E, ...seats] = cut(onTrits, ...tritParts);
      const [onKey, ...rest] = cut(weights, ...equationParts);
      const [onSecret, ...onShares] = lambdas.map((lambda, j) => rest.slice(-degrees).reduce((total, row, d) => addScaled(total, row, reduce(multiply(lambda, power(j, d)))), vector(degree + smudged)));
      const onSmudging = onSecret.subarray(degree);
      onShares.push(addScaled(vector(degree + smudged), onSmudging, 1, degree)); // the lock's x_E is the pad
      e.set(onKey);
      add(add(s, onSecret.subarray(0, degree)), pulledBack(degree, [[polynomials.a, onKey]]), -1);
      places.forEach((place, i) => addScaled(E, onSmudging, place, i * smudged));
      let constant = -innerProduct(b, onKey);
      slices.forEach((slice, seat) => {
        transposeSeat(setting, seat, rest[seat], onShares[seat], seats[seat]);
        constant = reduce(constant - innerProduct(rest[seat], slice) + innerProduct(slice.subarray(fourLines), onShares[seat]));
      });
      return { onTrits, constant };
    },
  };
}

/** @type {(job: any, setting: Setting, dealer: number, dealing: Uint8Array) => boolean} */
function isProved(job, setting, dealer, dealing) {
  const { t, degree, plane, planes, lines } = setting.layout;
  const hasA2 = (/** @type {number} */ seat) => seat >= t && seat <= job.members.length;
  const lengths = [degree, ...setting.polynomials.keys.map((_, i) => sum(lines) + (hasA2(i + 1) ? degree + plane * planes : 0))];
  const body = dealing.subarray(0, sum(lengths.map(packedSize)));
  const transcript = new Transcript(dealing, new Chain3("dealing-proof", jobDigest(job)).absorbNumbers(dealer).absorb(body));
  const [b, ...slices] = lengths.map((length) => transcript.elements(length));
  const statement = statementOf(setting, b, slices);
  const [size] = sizes[/** @type {keyof typeof sizes} */ (job.profile)].filter(({ most }) => statement.trits <= most);
  return proves(size, statement, transcript);
}

/** Checks wait their turn, so that those of a whole election hold up other work for no longer than one does. */
let queue = Promise.resolve();

/** @type {<T>(work: () => T) => Promise<T>} */
async function inTurn(work) {
  await (queue = queue.then(() => new Promise((resolve) => setTimeout(resolve))));
  try {
    return work();
  } finally {
    wipe(); // which lets go of its vectors
  }
}

/**
 * Whether these are the proved dealings of t different members. Keys has each member's, and then the lock's.
 * @type {(job: any, layout: Layout, keys: Uint8Array[], dealings: {member: number, bytes: Uint8Array}[]) => Promise<boolean>}
 */
export async function areProved(job, layout, keys, dealings) {
  const dealers = new Set(dealings.map(({ member }) => member).filter((member) => member >= 1 && member <= job.members.length));
  if (dealings.length !== layout.t || dealers.size !== layout.t) return false;
  const setting = await inTurn(() => settingOf(job, layout, keys));
  for (const { member, bytes } of dealings) if (!(await inTurn(() => isProved(job, setting, member, bytes)))) return false;
  return true;
}
