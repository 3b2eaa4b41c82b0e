// "Ballot" and "Batch" in audit/version-2.md.
import { fromLittleEndian, join, list, littleEndian, need, Reader } from "../bytes.js";
import { sha256 } from "../vendor/noble.js";
import { chain } from "./chain.js";
import { mul, q, reduce, unpack } from "./field.js";
import { transposed } from "./ntt.js";
import { verifyShortProof } from "./shortproof.js";
import { signed } from "./signature.js";
import { Statement } from "./statement.js";

/** @import { Form } from "./statement.js" */

export const ciphertextDigest = (packed) => chain("ciphertext", packed).digest;

/** Reads a job's key, for verifyBallot. */
export const readJobKey = (job, bytes) => ({ digest: chain("job-key", bytes).digest, b: transposed(unpack(bytes, job.N)) });

/** Reads a ballot and works out its digests, without verifying it. */
export function readBallot(bytes) {
  const reader = new Reader(bytes);
  const ballot = {
    credential: bytes.subarray(0, 120),
    poll: fromLittleEndian(reader.take(8)),
    serial: reader.number(4),
    group: reader.number(4),
    weight: fromLittleEndian(reader.take(8)),
    voter: reader.take(32),
    registrarSignature: reader.take(64),
    ciphertext: reader.take(reader.number(2)),
    proof: reader.take(reader.left - 64),
    signature: reader.rest(),
  };
  ballot.ciphertextDigest = ciphertextDigest(ballot.ciphertext);
  const digests = chain("ballot", bytes.subarray(0, 122), ballot.ciphertextDigest, sha256(ballot.proof));
  ballot.signedDigest = digests.digest;
  ballot.digest = digests.absorb(sha256(ballot.signature)).digest;
  return ballot;
}

/** Throws unless the ballot's credential, signature and proof hold for a poll: {number, registrar, job, key}. */
export function verifyBallot({ number, registrar, job, key }, ballot) {
  const { credential, serial, group, weight } = ballot;
  need(ballot.poll === number, "its credential is for another poll");
  need(serial < job.maxBallots && group < Math.max(job.groups, 1), "its serial or group is out of range");
  need(weight >= 1n && weight <= job.maxWeight, "its weight is out of range");
  const issued = signed(registrar, ballot.registrarSignature, "quorumglass/v2/credential\n", job.network, credential.subarray(0, 56));
  need(issued, "the registrar did not sign its credential");
  need(signed(ballot.voter, ballot.signature, "quorumglass/v2/ballot-signature\n", ballot.signedDigest), "its voter did not sign it");
  const bound = chain("ballot-proof", job.digest, key.digest, credential, weight, group, ballot.ciphertextDigest);
  verifyShortProof(job.profile, voteStatement(job, key, ballot, message(job, ballot)), bound, ballot.proof);
}

/**
 * Gives z, where `slots` has each slot of m as a form in the bits. A ranked ballot has `powers` after its bits, and more forms.
 * @param {{powers: number, bases: Form[], firstPower: Form[]}} ranking
 */
export function voteStatement(job, key, ballot, slots, ranking = { powers: 0, bases: [], firstPower: [] }) {
  const { N, k, rule } = job;
  const ciphertext = unpack(ballot.ciphertext, N + k);
  const s = new Statement();
  const u = s.witness(N);
  const digits = list(7, () => s.witness(k));
  const vote = s.witness(rule.bits + ranking.powers);
  const bits = s.part(vote, 0, rule.bits);
  const m = s.forms(slots, vote);
  const noise = digits.map((digit, d) => s.scaled(3 ** (d + 1), digit));
  s.output(s.forms(ranking.bases, vote), u, ...digits, bits);
  s.output(s.less(s.known(ciphertext.subarray(0, N)), s.times(job.a, u)));
  s.output(s.less(s.known(ciphertext.subarray(N)), s.part(s.times(key.b, u), 0, k), m, ...noise));
  s.output(s.sum(bits, s.known(new Float64Array(rule.bits).fill(q - 1))), s.forms(rule.forms, bits), s.forms(ranking.firstPower, vote));
  return s;
}

/** Gives each slot of one block of counters as a form in the bits. */
export function counterSlots(job, weight) {
  return job.rule.counters.flatMap(({ constant, terms }, counter) => {
    const { D, delta, P } = job.layouts[counter];
    return list(D, (i) => {
      const scale = reduce(delta * P ** BigInt(i) * weight);
      return { constant: mul(constant, scale), terms: terms.map(([bit, factor]) => [bit, mul(factor, scale)]) };
    });
  });
}

function message(job, { group, weight }) {
  const block = counterSlots(job, weight);
  const empty = block.map(() => ({ constant: 0, terms: [] }));
  return [block, ...list(job.groups, (other) => (other === group ? block : empty))].flat();
}

/** Gives the id that members sign for a batch. */
export function batchId(job, keyDigest, { entries, sumDigest, piecesRoot }) {
  const fields = entries.flatMap((entry) => [
    littleEndian(entry.serial, 4),
    littleEndian(entry.group, 4),
    littleEndian(entry.weight),
    entry.ballotDigest,
    entry.ciphertextDigest,
  ]);
  return chain("batch", job.digest, keyDigest, join(fields), sumDigest, piecesRoot).digest;
}
