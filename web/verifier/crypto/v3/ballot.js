// "The vote", "Passes" and "The ballot" in docs/cryptography-3-ballots.md.
import { equal, fromLittleEndian, Invalid, list, need, Reader } from "../../bytes.js";
import { sha256 } from "../../vendor/noble.js";
import { counterSlots, voteStatement } from "../ballot.js";
import { chain3 } from "../chain.js";
import { bigQ, reduce } from "../field.js";
import { verifyShortProof } from "../shortproof.js";
import { signed } from "../signature.js";
import { Statement } from "../statement.js";
import { cellCount } from "./plan.js";

/** @import { Form } from "../statement.js" */
/** @import { Job } from "./job.js" */
/** @typedef {ReturnType<typeof readBallot>} Ballot */
/** @typedef {{number: bigint, registrar: Uint8Array, job: Job, key: {digest: Uint8Array, b: Float64Array}}} KeyedPoll */

const sizes = {
  standard: [
    { upTo: 2304, L: 32, S: 4096, T: 20, eta: 11, G: 12 },
    { upTo: 3072, L: 39, S: 4096, T: 21, eta: 12, G: 12 },
    { upTo: 6144, L: 47, S: 4096, T: 22, eta: 13, G: 12 },
    { upTo: 14336, L: 75, S: 4096, T: 25, eta: 16, G: 12 },
    { upTo: 65536, L: 97, S: 4096, T: 27, eta: 19, G: 12 },
  ],
  toy: [{ upTo: 65536, L: 32, S: 512, T: 9, eta: 5, G: 8 }],
};

const parentLength = 359;

/** @param {Uint8Array} header */
function readHeader(header) {
  const reader = new Reader(header);
  const fields = {
    header,
    credential: header.subarray(40, 164),
    job: fromLittleEndian(reader.take(7)),
    version: reader.number(1),
    jobDigest: reader.take(32),
    roll: fromLittleEndian(reader.take(8)),
    serial: reader.number(4),
    generation: reader.number(4),
    cell: reader.number(4),
    weight: fromLittleEndian(reader.take(8)),
    voter: reader.take(32),
    registrarSignature: reader.take(64),
    turn: reader.number(1),
    changeKey: reader.take(32),
    parentDigest: reader.take(32),
    ciphertextLength: reader.number(2),
  };
  need(fields.version === 3 && fields.roll !== 0n && (fields.turn > 0 || !fields.parentDigest.some(Boolean)), "its header is malformed");
  return fields;
}

/**
 * Gives what a stub shows, which includes the fields of its row.
 * @param {ReturnType<typeof readHeader>} fields
 * @param {Uint8Array} ciphertextDigest
 * @param {Uint8Array} proofHash
 * @param {Uint8Array} signature
 */
function stubOf(fields, ciphertextDigest, proofHash, signature) {
  const digests = chain3("ballot", fields.header, ciphertextDigest, proofHash);
  const signedDigest = digests.digest;
  return { ...fields, ciphertextDigest, signature, signedDigest, digest: digests.absorb(sha256(signature)).digest };
}

/**
 * Reads a ballot and works out its digests. That is step 1 of checking it.
 * @param {Uint8Array} bytes
 */
export function readBallot(bytes) {
  const reader = new Reader(bytes);
  const header = () => readHeader(reader.take(231));
  const fields = header();
  const ciphertext = reader.take(fields.ciphertextLength);
  const proof = reader.take(reader.left - 64 - (fields.turn > 0 ? parentLength : 0));
  need(proof.length > 0, "it has no proof");
  const parent = fields.turn > 0 ? stubOf(header(), reader.take(32), reader.take(32), reader.take(64)) : undefined;
  need(!parent || equal(parent.digest, fields.parentDigest), "its parent is not the one that it names");
  return { ...stubOf(fields, chain3("ciphertext", ciphertext).digest, sha256(proof), reader.rest()), ciphertext, proof, parent };
}

/**
 * Gives the digest of any bytes that are offered as a ballot.
 * @param {Uint8Array} bytes
 */
export function ballotDigest(bytes) {
  try {
    return readBallot(bytes).digest;
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
    return chain3("malformed-ballot", bytes.subarray(0, -64), sha256(bytes.subarray(-64))).digest;
  }
}

/**
 * Takes steps 2 to 7 of checking a ballot. A change proves nothing unless its parent's row was taken.
 * @param {KeyedPoll} poll
 * @param {Ballot} ballot
 */
export function verifyBallot({ number, registrar, job, key }, ballot) {
  const { credential, weight, turn, parent } = ballot;
  need(ballot.job === number && equal(ballot.jobDigest, job.digest) && ballot.roll === job.roll, "it is for another poll");
  need(ballot.cell < cellCount(job), "its cell is out of range");
  need(weight >= 1n && weight <= (job.unweighted ? bigQ - 1n : job.maxWeight), "its weight is out of range");
  need(turn < job.changes || (turn === job.changes && !ballot.changeKey.some(Boolean)), "the poll does not allow so many changes");
  if (parent) {
    const samePass = parent.job === number && equal(parent.jobDigest, job.digest) && equal(parent.credential, credential);
    need(samePass && parent.turn === turn - 1 && parent.changeKey.some(Boolean), "it cannot follow its parent");
  }
  const issued = signed(registrar, ballot.registrarSignature, "quorumglass/v3/credential\n", job.network, credential.subarray(0, 60));
  need(issued, "the registrar did not sign its pass");
  need(signed(parent?.changeKey ?? ballot.voter, ballot.signature, "quorumglass/v3/ballot-signature\n", ballot.signedDigest), "its voter did not sign it");

  const ranking = job.rule.ranking && powersOf(job, job.rule.ranking);
  const statement = voteStatement(job, key, ballot, [...counterSlots(job, job.unweighted ? 1n : weight), ...(ranking?.slots ?? [])], ranking);
  const bound = chain3("ballot-proof", job.digest, key.digest, ballot.header, weight, ballot.cell, ballot.ciphertextDigest);
  verifyShortProof(job.profile, statement, bound, ballot.proof, { sizes, cubes: ranking?.cubes });
}

/**
 * Gives what the powers of v add to a ballot, as forms in the bits and then p_1…p_m.
 * @param {Job} job
 * @param {Form} v
 */
function powersOf({ N, k, rule, powers }, v) {
  /**
   * Gives Σ factor·p_j, from pairs of j and its factor.
   * @type {(pairs: number[][]) => Form}
   */
  const form = (pairs) => ({
    constant: reduce(pairs.reduce((sum, [j, factor]) => (j === 0 ? sum + factor : sum), 0)),
    terms: pairs.filter(([j]) => j > 0).map(([j, factor]) => [rule.bits + j - 1, reduce(factor)]),
  });
  const equations = list(powers / 3, (i) => {
    const factors = i === 0 ? [[1, 1], [0, 1]] : [[1, 1], [1, -1], [0, 1]];
    return factors.map(([a, b]) => {
      const cube = [a ** 3, 3 * a * a * b, 3 * a * b * b, b ** 3].map((factor, d) => [3 * i + d, factor]);
      return { base: form([[i, a], [i + 1, b]]), y: form([...cube, [i, -a], [i + 1, -b]]) };
    });
  }).flat();
  const cubes = new Statement();
  cubes.witness(N + 7 * k);
  cubes.output(cubes.forms(equations.map(({ y }) => y), cubes.witness(rule.bits + powers)));

  const terms = [[rule.bits, 1], ...v.terms.map(([bit, factor]) => [bit, reduce(-factor)])];
  return {
    powers,
    cubes,
    bases: equations.map(({ base }) => base),
    firstPower: [1, -1].map((constant) => ({ constant: reduce(constant), terms })),
    slots: list(powers, (j) => list(3, (i) => form([[j + 1, 2 ** (17 * i)]]))).flat(),
  };
}
