// The committee's messages: "Dealing", "Share" and "Anchor" in audit/version-2.md, whose letters this keeps.
import { join, list, Reader } from "../bytes.js";
import { sha256 } from "../vendor/noble.js";
import { chain } from "./chain.js";
import { inverse, mul, packedLength, power, reduce, rows, unpack } from "./field.js";
import { inGroups } from "./job.js";
import { transposed } from "./ntt.js";
import { verifyProof } from "./proof.js";
import { Statement } from "./statement.js";

const shift = 2 ** 25;

/** Gives P1, P2 and P3. */
export const readOperatorKey = ({ N }, bytes) => rows(unpack(bytes, 3 * N), N);

const sliceParts = ({ N, k }, slice) => [slice.subarray(0, N), slice.subarray(N, 2 * N + k), slice.subarray(2 * N + k)];

// Gives lo and hi, from the three products that they are cut from.
function loAndHi(s, k, [first, second, third]) {
  return [s.joined(first, s.part(third, 0, k)), s.joined(second, s.part(third, k, k))];
}

/** Reads a dealing, without verifying it. A slice has zeros for the line that carries its x, if that is not sent. */
export function readDealing(job, bytes) {
  const { N, n, t, seats, slice: { length, xAt, xLength } } = job;
  const reader = new Reader(bytes);
  const b = unpack(reader.take(packedLength(N)), N);
  const hashes = [];
  const slices = list(seats, (i) => {
    const count = i + 1 < t || i === n ? length - xLength : length;
    const packed = reader.take(packedLength(count));
    hashes.push(sha256(packed));
    const sent = unpack(packed, count);
    const slice = new Float64Array(length);
    slice.set(sent.subarray(0, xAt));
    slice.set(sent.subarray(xAt), length - (count - xAt));
    return slice;
  });
  return { b, slices, slicesHash: sha256(join(hashes)), bound: bytes.subarray(0, reader.at), proof: reader.rest() };
}

/** Appends the equations which say that x_0…x_n lie on one polynomial of degree below t. */
export function onOnePolynomial(s, { n, t }, x) {
  const lambda = x.map((_, j) => inverse(x.reduce((product, _, l) => (l === j ? product : mul(product, reduce(j - l))), 1)));
  for (let d = 0; d <= n - t; d++) s.output(s.sum(...x.map((share, j) => s.scaled(mul(lambda[j], power(j, d)), share))));
}

/** Throws unless the dealing's proof holds. `keys` are all the members' operator keys. */
export function verifyDealing(job, keys, dealer, dealing) {
  const { N, k } = job;
  const s = new Statement();
  const secret = s.witness(N);
  const e = s.witness(N);
  const x = [s.joined(secret, s.digits(k, job.beta))];
  s.output(s.less(e, s.times(job.a, secret), s.known(dealing.b)));

  const thirdParts = keys.map((key, i) => {
    const [r, e1, e2, e3] = [N, N, N + k, N + k].map((length) => s.witness(length));
    const [C1, C2, C3] = sliceParts(job, dealing.slices[i]).map((part) => s.known(part));
    const [lo, hi] = loAndHi(s, k, key.map((P) => s.times(transposed(P), r)));
    x.push(s.less(C2, lo, e2));
    s.output(s.less(s.sum(s.times(job.g, r), e1), C1));
    return s.less(s.sum(hi, e3, s.scaled(shift, x.at(-1))), C3);
  });
  s.output(...thirdParts);
  onOnePolynomial(s, job, x);
  verifyProof(job.profile, s, chain("dealing-proof", job.digest, dealer, dealing.bound), dealing.proof);
}

// Below, a seat is {keyDigest, member, key, slice}: the job key's digest, the member's number,
// its operator key, and its summed slice as packed. A decryption is {total, withheld, value}, with both vectors packed.

const seatChain = (job, seat) => chain("share-proof", job.digest, seat.keyDigest, seat.member, seat.slice);

// Appends a plain share's witness, and its equations but for d_j. Gives x.
function openSlice(s, job, seat) {
  const { N, k, t } = job;
  const z = list(3, () => s.witness(N));
  const f = list(3, () => s.witness(N));
  const [v2, v3] = list(2, () => s.digits(N + k, BigInt(t * (2 * N + 1))));
  seat.key.forEach((P, c) => s.output(s.less(f[c], s.times(job.g, z[c]), s.known(P))));

  const [C1, C2, C3] = sliceParts(job, unpack(seat.slice, job.slice.length));
  const byC1 = transposed(C1);
  const [lo, hi] = loAndHi(s, k, z.map((secret) => s.times(byC1, secret)));
  const x = s.less(s.sum(s.known(C2), lo), v2);
  s.output(s.less(s.sum(s.scaled(shift, x), v3), s.known(C3), hi));
  return x;
}

// Appends an anchor's own witness, and the equations of A1 and A3. Gives x as A2 gives it.
function openAnchor(s, job, anchor) {
  const { N, k } = job;
  const [h1, h2, h3, h4] = job.h;
  const [r, e1, e2, e3] = [N, N, N + k, k].map((length) => s.witness(length));
  const [A1, A2, A3] = sliceParts(job, anchor.vector).map((part) => s.known(part));
  const h4r = s.times(h4, r);
  const x = s.less(A2, s.joined(s.times(h3, r), s.part(h4r, 0, k)), e2);
  s.output(s.less(s.sum(s.times(h1, r), s.times(h2, s.part(e2, 0, N)), e1), A1));
  s.output(s.less(s.sum(s.part(h4r, k, k), e3, s.scaled(shift, s.part(x, N, k))), A3));
  return x;
}

// Appends the equation of d_j, and absorbs what it binds.
function decrypt(s, bound, job, x, { total, withheld, value }) {
  const { N, k } = job;
  const c1 = unpack(total, N + k).subarray(0, N);
  const d = s.sum(s.part(s.times(transposed(c1), s.part(x, 0, N)), 0, k), s.part(x, N, k));
  const released = list(k, (slot) => ({ constant: 0, terms: inGroups(job, slot, withheld) ? [] : [[slot, 1]] }));
  s.output(s.less(s.forms(released, d), s.known(unpack(value, k))));
  bound.absorb(total, withheld.length, ...withheld, value);
}

export function verifyPlainShare(job, seat, decryption, proof) {
  const s = new Statement();
  const bound = seatChain(job, seat);
  decrypt(s, bound, job, openSlice(s, job, seat), decryption);
  verifyProof(job.profile, s, bound, proof);
}

/** Throws unless the anchor holds the same x as the seat's slice. Gives it, for verifyAnchoredShare. */
export function verifyAnchor(job, seat, bytes) {
  const count = 2 * (job.N + job.k);
  const reader = new Reader(bytes);
  const packed = reader.take(packedLength(count));
  const anchor = { vector: unpack(packed, count), bound: [seatChain(job, seat).digest, packed] };
  const s = new Statement();
  const fromSlice = openSlice(s, job, seat);
  s.output(s.less(fromSlice, openAnchor(s, job, anchor)));
  verifyProof(job.profile, s, chain("anchor-proof", ...anchor.bound), reader.rest());
  return anchor;
}

export function verifyAnchoredShare(job, anchor, decryption, proof) {
  const s = new Statement();
  const bound = chain("anchored-share-proof", ...anchor.bound);
  decrypt(s, bound, job, openAnchor(s, job, anchor), decryption);
  verifyProof(job.profile, s, bound, proof);
}
