// Makes a poll's lock, and opens it: "The lock" and "Opening" in docs/cryptography-3-committee.md. It follows internal/crypto/bfv.

import { concat, equal, fromBase64, fromHex, toHex } from "../bytes.js";
import { Chain, Chain3 } from "../crypto/chain.js";
import { shapeOf, sum } from "../crypto/question.js";
import { hmac } from "../crypto/registrar.js";
import { add, addProducts, addScaled, cut, pack, q, unpack, vector, wipe, wipedLater } from "../prover/field.js";
import { evaluate, interpolate } from "../prover/ntt.js";
import { countersOf, powersIn, profiles } from "../prover/slots.js";
import { drawFrom, expand } from "../prover/stream.js";
import { groupNamesOf, questionsOf } from "../records.js";
import { Refusal } from "../refusal.js";
import { packedSize } from "./proofcheck.js";

/** @typedef {{id: string, profile: string}} Network its id is in hex */
/** @typedef {{nonce: Uint8Array, expiresMs: number | string}} Request the write that asks for the poll */

/** @param {Network} network */
const degreeOf = ({ profile }) => profiles[/** @type {keyof typeof profiles} */ (profile)].degree;

/** Stands for a lock key in a request that is only quoted. @param {Network} network */
export const blankLock = (network) => new Uint8Array(packedSize(degreeOf(network)));

/** The coefficients of a·b, given their values. @type {(a: Float64Array, b: Float64Array) => Float64Array} */
const product = (a, b) => interpolate(addProducts(vector(a.length), a, b));

/** @param {Float64Array} coefficients */
const valuesOf = (coefficients) => evaluate(add(vector(coefficients.length), coefficients));

/** The values of one of the network's polynomials. @type {(chain: Chain, degree: number) => Float64Array} */
const drawn = (chain, degree) => evaluate(drawFrom(chain).elements(vector(degree)));

/** Returns the values of z and of g, and the key P = f - g·z. @type {(network: Network, secret: Uint8Array, request: Request) => Record<string, Float64Array>} */
function keysOf(network, secret, { nonce, expiresMs }) {
  const [degree, id] = [degreeOf(network), fromHex(network.id)];
  const seed = wipedLater(hmac(secret, `quorumglass/v3/request-lock\n${toHex(nonce)}\n${expiresMs}\n`));
  const [z, , f] = cut(expand(new Chain("operator-secret", id, network.profile, seed)).trits(vector(4 * degree)), degree, 2 * degree, degree);
  const g = drawn(new Chain("polynomial-g", id), degree);
  return { z: evaluate(z), g, key: add(f, product(g, z), -1) };
}

/** Each request has its own, which follows from the organiser's key. @type {(network: Network, secret: Uint8Array, request: Request) => Uint8Array} */
export function lockKeyOf(network, secret, request) {
  try {
    return pack(keysOf(network, secret, request).key);
  } finally {
    wipe();
  }
}

/** Packs digits within ±t into one element, above some noise. */
class Radix {
  /**
   * @param {number} t
   * @param {number} noise its bound
   */
  constructor(t, noise) {
    this.unit = 2 * noise + 1;
    this.base = 2 * t + 1;
    this.count = 0;
    for (let span = this.unit * this.base; span < q; span *= this.base) this.count++;
  }

  /** How many elements hold so many digits. @param {number} digits */
  folded(digits) {
    return Math.ceil(digits / this.count);
  }

  /** Takes digits off the elements that hold them, and returns them. Whatever those hold, they are within ±t. @type {(packed: Float64Array, length: number) => Float64Array} */
  takeOff(packed, length) {
    const [{ unit, base, count }, m, digits, rest] = [this, packed.length, vector(length), vector(2)];
    const half = Math.floor((unit * base ** count) / 2); // which makes the noise, and each balanced digit, an ordinary remainder
    for (let j = 0; j < m; j++) {
      rest[0] = packed[j] + half;
      rest[0] = Math.floor((rest[0] - q * Math.floor(rest[0] / q)) / unit);
      for (let at = j; at < length; at += m) {
        rest[1] = Math.floor(rest[0] / base);
        digits[at] = rest[0] - base * rest[1] - (base - 1) / 2;
        rest[0] = rest[1];
      }
    }
    return digits;
  }

  /** Subtracts digits from the elements that hold them. If it isFolded, the digits that are left have their head again, negated. @type {(packed: Float64Array, digits: Float64Array, isFolded: boolean) => void} */
  subtract(packed, digits, isFolded) {
    const [{ unit, base, count }, m, n] = [this, packed.length, digits.length];
    for (let at = 0; at < n; at += m) addScaled(packed, digits.subarray(at, at + m), -unit * base ** (at / m));
    for (let at = n; isFolded && at < count * m; at += m - (at % m)) {
      addScaled(packed, digits.subarray(at - n, at - n + m - (at % m)), unit * base ** Math.floor(at / m), at % m);
    }
  }
}

/** The lengths of a poll's slices, and K, the most slots that it can decrypt. @type {(network: Network, spec: any) => Record<string, any>} */
export function layoutOf(network, spec) {
  const { version, threshold: t, maxVoters: maxBallots, maxWeight, usedBreakdowns: uses } = spec;
  const job = { version, profile: network.profile, threshold: t, maxBallots, maxWeight, uses, groups: 0, questions: questionsOf(spec).map(shapeOf) };
  const counted = sum(countersOf(job).map((/** @type {{slots: bigint}} */ { slots }) => Number(slots)));
  const [degree, decrypted] = [degreeOf(network), counted * (1 + groupNamesOf(spec).length) + (powersIn(job) > 0 ? 3 * maxBallots : 0)];
  const [plane, planes] = [Math.min(decrypted, degree), Math.ceil(decrypted / degree)];
  const [ofMask, ofNoise] = [new Radix(t, t * (2 * degree + 1)), new Radix(t, t)];
  const lines = [degree, ofMask.folded(degree), ofNoise.folded(degree), ofNoise.folded(planes) * plane];
  return { t, degree, decrypted, plane, planes, ofMask, ofNoise, lines };
}

/** The lock's is the last slice. The first t - 1 members' and its own have no A2. @type {(layout: Record<string, any>, members: number, dealings: Uint8Array[]) => Float64Array} */
function summedSlice({ t, degree, plane, planes, lines }, members, dealings) {
  const [short, whole] = [sum(lines), sum(lines) + degree + plane * planes];
  const from = packedSize(degree) + (t - 1) * packedSize(short) + (members - t + 1) * packedSize(whole);
  return dealings.reduce((total, dealing) => add(total, unpack(dealing.subarray(from), short)), vector(short));
}

/**
 * Returns a complete poll's release: r, and then the pad. The dealings must be the t that its proved record names,
 * and their proofs must have been checked. Even so, r goes nowhere unless it opens the whole slice.
 * @type {(network: Network, secret: Uint8Array, request: Request, spec: any, dealings: Uint8Array[]) => Uint8Array}
 */
export function releaseOf(network, secret, request, spec, dealings) {
  try {
    const { z, g, key } = keysOf(network, secret, request);
    if (!equal(pack(key), fromBase64(spec.lockKey))) throw new Refusal("NotAllowed", "only the key that requested this poll opens its lock");
    const layout = layoutOf(network, spec);
    const { t, degree, decrypted, plane, planes, ofMask, ofNoise, lines } = layout;
    const [a1, c, a4, a3] = cut(summedSlice(layout, spec.committee, dealings), ...lines);
    const r = ofMask.takeOff(add(product(z, valuesOf(a1)).subarray(0, c.length), c), degree);

    // With r's terms taken off, each line is left with its noise.
    const mask = valuesOf(r);
    const times = (/** @type {Float64Array} */ values, /** @type {number} */ length) => product(values, mask).subarray(0, length);
    const h = (/** @type {string} */ line, /** @type {number} */ i) => drawn(new Chain3("polynomial-h", fromHex(network.id), line).absorbNumbers(i), degree);
    add(a1, times(g, degree), -1);
    ofMask.subtract(add(c, times(valuesOf(key), c.length), -1), r, true);
    add(a4, times(h("A4", 0), a4.length), -1);
    ofNoise.subtract(a4, ofNoise.takeOff(a4, degree), true);
    const pad = vector(plane * planes);
    for (let run = 0; run * ofNoise.count < planes; run++) {
      const packed = add(a3.subarray(run * plane, (run + 1) * plane), times(h("A3", run), plane), -1);
      const noise = ofNoise.takeOff(packed, Math.min(ofNoise.count, planes - run * ofNoise.count) * plane);
      ofNoise.subtract(packed, noise, false);
      addScaled(pad, noise, -1, run * ofNoise.count * plane);
    }
    for (let i = 0; i < planes; i++) addScaled(pad, times(h("A2", 1 + i), plane), -1, i * plane);

    const excess = vector(1);
    for (const line of [a1, c, a4, a3]) for (let i = 0; i < line.length; i++) excess[0] += Math.abs(Math.abs(line[i]) - t) + Math.abs(line[i]) - t;
    if (excess[0] !== 0 || dealings.length !== t) throw new Refusal("BadProof", "the dealings that the log names do not open this poll's lock");
    return concat(Uint8Array.from(r, (digit) => digit + t), pack(pad.subarray(0, decrypted)));
  } finally {
    wipe();
  }
}
