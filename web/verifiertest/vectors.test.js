// The verifier against the vectors that audit/version-2.md lists.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { fromHex, hex, Invalid } from "../verifier/bytes.js";
import { readBallot, readJobKey, verifyBallot } from "../verifier/crypto/ballot.js";
import { bigQ, mul, pack, q, unpack } from "../verifier/crypto/field.js";
import { admit, newJob, withheldGroups } from "../verifier/crypto/job.js";
import { decode, encode, fromJSON } from "../verifier/log/protobuf.js";
import { openZip } from "../verifier/sources/zip.js";

const file = (name) => new Uint8Array(readFileSync(new URL(`../../internal/crypto/ballot/testdata/${name}`, import.meta.url)));

function jobOf({ profile, network, id, members, threshold, max_ballots, max_weight, groups, questions }) {
  const request = { profile, n: members.length, t: threshold, maxBallots: max_ballots, maxWeight: BigInt(max_weight), groups, questions };
  const seats = members.map((member) => ({ identity: fromHex(member.identity), keyDigest: fromHex(member.key_digest) }));
  return newJob(admit(request), { network: fromHex(network), id: fromHex(id), members: seats });
}

test("products are exact", () => {
  const edges = [0, 1, 2, 2 ** 17, 2 ** 26 - 1, 2 ** 26 + 1, 2 ** 34, 2 ** 50, (q - 1) / 2, (q + 1) / 2, q - 2, q - 1];
  const values = [...edges];
  for (let x = 3n; values.length < 400; x = (x * x + 12345n) % bigQ) values.push(Number(x));
  for (const a of values) {
    for (const b of values) assert.equal(mul(a, b), Number((BigInt(a) * BigInt(b)) % bigQ));
  }
});

test("a vector has one encoding", () => {
  const vector = Float64Array.of(q - 1, 0, 2 ** 50);
  const packed = pack(vector);
  assert.deepEqual(unpack(packed, 3), vector);
  assert.throws(() => unpack(pack([q]), 1), Invalid);
  packed[packed.length - 1] |= 0x80;
  assert.throws(() => unpack(packed, 3), Invalid);
});

test("small groups are withheld until they hide each other", () => {
  assert.deepEqual(withheldGroups([5, 0, 3], 3), [1]);
  assert.deepEqual(withheldGroups([5, 1, 3], 3), [1, 2]);
  assert.deepEqual(withheldGroups([2, 2, 3], 3), [0, 1]);
  assert.deepEqual(withheldGroups([3, 3, 1], 3), [0, 2]);
});

for (const vector of JSON.parse(new TextDecoder().decode(file("ballots.json")))) {
  test(`the ballot ${vector.name}`, () => {
    const job = jobOf(vector.job);
    assert.deepEqual([hex(job.digest), job.k, String(job.beta)], [vector.job.digest, vector.job.slots, vector.job.beta]);
    assert.equal(job.rule.bits, vector.bits.length);
    const ballot = readBallot(file(vector.ballot_file));
    assert.equal(hex(ballot.digest), vector.ballot_digest);
    const poll = { number: ballot.poll, registrar: fromHex(vector.job.registrar), job, key: readJobKey(job, file(vector.key_file)) };
    verifyBallot(poll, ballot);

    // The digests that were signed stay as they are, so only the proof can refuse these.
    for (let at = 0; at < ballot.proof.length; at += Math.floor(ballot.proof.length / 11)) {
      const proof = ballot.proof.slice();
      proof[at] ^= 1;
      assert.throws(() => verifyBallot(poll, { ...ballot, proof }), Invalid, `byte ${at} of the proof`);
    }
    assert.throws(() => verifyBallot(poll, { ...ballot, proof: Uint8Array.of(...ballot.proof, 0) }), /left over/);
    const shifted = unpack(ballot.ciphertext, job.N + job.k);
    shifted[job.N] = (shifted[job.N] + 2 ** 40) % q;
    assert.throws(() => verifyBallot(poll, { ...ballot, ciphertext: pack(shifted) }), /does not hold/);
  });
}

// Gives every copy of some bytes that is cut short, or has one bit changed.
function* damaged(bytes) {
  for (let at = 0; at < bytes.length; at++) {
    yield bytes.subarray(0, at);
    for (let bit = 0; bit < 8; bit++) yield bytes.map((byte, i) => (i === at ? byte ^ (1 << bit) : byte));
  }
}

async function readsOrRefuses(bytes, read) {
  await read(bytes);
  for (const copy of damaged(bytes)) await Promise.resolve(copy).then(read).catch((error) => assert(error instanceof Invalid, error));
}

test("a damaged event is read or refused", async () => {
  const entries = [{ serial: 300, weight: 2n ** 60n, ballotDigest: Uint8Array.of(1, 2) }];
  const event = { job: 7n, requested: { timeMs: -1n, spec: { title: "é", shuffle: true } }, batch: { certificate: { entries }, skipped: [1, 300] } };
  const bytes = encode("Event", event);
  assert.deepEqual(encode("Event", decode("Event", bytes)), bytes);
  await readsOrRefuses(bytes, (copy) => decode("Event", copy));
});

test("a record may hold nothing that goes unchecked", () => {
  assert.equal(fromJSON("Job", { id: "1", final: { winner: "A" } }).id, 1n);
  assert.throws(() => fromJSON("Job", { id: "1", final: { winner: "A" } }, true), /no field "winner"/);
  for (const id of ["-1", "1.5", "18446744073709551616", 2 ** 60, true, []]) assert.throws(() => fromJSON("Job", { id }), Invalid);
});

test("a damaged zip file is read or refused", async () => {
  // One file, "key", compressed, with the fields of Zip64.
  const zip = fromHex(
    "504b03042d00000008001d1b255e647a70afffffffffffffffff030014006b657901001000640000000000000006000000000000004b4ca43d0000504b01021e" +
    "032d00000008001d1b255e647a70af06000000ffffffff03000c000000000001000000a481000000006b6579010008006400000000000000504b06062c000000" +
    "000000001e032d000000000000000000010000000000000001000000000000003d000000000000003b00000000000000504b0607000000007800000000000000" +
    "01000000504b050600000000010001003d000000ffffffff0000",
  );
  await readsOrRefuses(zip, async (copy) => {
    const files = await openZip(copy.length, async (from, length) => copy.subarray(from, from + length));
    const contents = await Promise.all([...files.values()].map((read) => read()));
    if (copy === zip) assert.deepEqual([[...files.keys()], contents], [["key"], [new Uint8Array(100).fill(97)]]);
  });
});
