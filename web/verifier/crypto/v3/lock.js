// "The lock" in docs/cryptography-3-committee.md, with steps 2 and 3 of its "Opening".
import { list, need } from "../../bytes.js";
import { bigQ, q, reduce, rows, sub } from "../field.js";
import { ntt, product, transposed } from "../ntt.js";
import { linesOf } from "./committee.js";

/**
 * Throws unless the release opens the lock's summed slice. Gives the pad.
 * @param {import("./committee.js").Committee} job
 * @param {Float64Array} key the lock's
 * @param {Float64Array} slice
 * @param {Uint8Array} release
 */
export function verifyRelease(job, key, slice, release) {
  const { N, t, phi, ell, plane, h } = job;
  /** @param {boolean} condition */
  const opens = (condition) => need(condition, "the release does not open the lock");
  opens(release.length === N && release.every((byte) => byte <= 2 * t));
  const r = Float64Array.from(release, (byte) => reduce(byte - t));
  const points = ntt(r);

  /** @type {(line: Float64Array, multiplier: Float64Array) => Float64Array} */
  const unmasked = (line, multiplier) => {
    const mask = product(multiplier.slice().reverse(), points);
    return line.map((element, i) => sub(element, mask[i]));
  };

  /**
   * Writes each element as noise + unit·Σ φ^i·(digit i), all within ±t. Gives the digits, in planes.
   * @type {(line: Float64Array, unit: bigint, count: number) => number[]}
   */
  const read = (line, unit, count) => {
    const range = phi ** BigInt(count);
    // This raises the noise and every digit by t.
    const raised = Array.from(line, (element) => (BigInt(element) + BigInt(t) + (unit * (range - 1n)) / 2n) % bigQ);
    opens(raised.every((value) => value % unit <= 2 * t && value / unit < range));
    return list(count, (i) => raised.map((value) => reduce(((value / unit / phi ** BigInt(i)) % phi) - BigInt(t)))).flat();
  };

  /** @type {(digits: number[], v: ArrayLike<number>) => boolean} */
  const isFoldOf = (digits, v) => digits.every((digit, i) => digit === (i < N ? v[i] : (q - v[i - N]) % q));

  const { A1, C, A4, A3, A2 } = linesOf(job, slice);
  read(unmasked(A1, job.g), phi, 0);
  opens(isFoldOf(read(unmasked(C, transposed(key)), job.sigma, job.p), r));
  const secretNoise = read(unmasked(A4, h.A4), phi, ell);
  opens(isFoldOf(secretNoise, secretNoise));
  const noise = rows(A3, plane).flatMap((run, u) => read(unmasked(run, h.A3[u]), phi, Math.min(ell, job.smudged / plane - u * ell)));
  const noisy = rows(A2.subarray(N), plane).flatMap((part, i) => [...unmasked(part, h.A2[i + 1])]);
  return Float64Array.from(noisy.slice(0, job.K), (element, i) => sub(element, noise[i]));
}
