// The verifier against the vectors of version 3.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import test from "node:test";
import { fromHex, hex, Invalid, list, text } from "../verifier/bytes.js";
import { readJobKey } from "../verifier/crypto/ballot.js";
import { readDealing } from "../verifier/crypto/committee.js";
import { addTo, pack, packedLength, sub, unpack } from "../verifier/crypto/field.js";
import { recombine } from "../verifier/crypto/job.js";
import { ballotDigest, readBallot, verifyBallot } from "../verifier/crypto/v3/ballot.js";
import { committeeOf, readOperatorKey, verifyDealing, verifyShare } from "../verifier/crypto/v3/committee.js";
import { admit, newJob } from "../verifier/crypto/v3/job.js";
import { verifyRelease } from "../verifier/crypto/v3/lock.js";
import { checkPickLimits } from "../verifier/crypto/v3/picks.js";
import { groupsOf, planOf, precinctsOf } from "../verifier/crypto/v3/plan.js";
import { readTotal } from "../verifier/crypto/v3/total.js";
import { sha256 } from "../verifier/vendor/noble.js";

const path = (name) => new URL(`../../internal/crypto/${name}`, import.meta.url);
const file = (name) => new Uint8Array(readFileSync(path(name)));
const flipped = (bytes, at) => bytes.with(at, bytes[at] ^ 1);
const someFlipped = (bytes, count) => list(count, (i) => flipped(bytes, Math.floor((i * bytes.length) / count)));

function jobOf({ job, ...vector }) {
  const capped = (limits) => ({ ...limits, maxCost: limits.max_cost ?? 0 });
  const request = {
    ...{ profile: job.profile, n: job.members.length, t: job.threshold, maxBallots: job.max_ballots, maxWeight: BigInt(job.max_weight) },
    ...{ roll: BigInt(vector.roll), breakdowns: vector.breakdowns ?? [], uses: vector.uses ?? [], groupMinimum: vector.group_min, cellMinimum: vector.cell_min },
    ...{ minBallots: vector.min_ballots, minWeight: BigInt(vector.min_weight), unweighted: vector.ignore_weights, changes: vector.changes },
    lockKey: fromHex(vector.lock_key),
    questions: job.questions.map((question) => ({ points: [], costs: [], ...capped(question), categories: question.categories?.map(capped) ?? [] })),
  };
  const members = job.members.map((member) => ({ identity: fromHex(member.identity), keyDigest: fromHex(member.key_digest) }));
  return newJob(admit(request), { network: fromHex(job.network), id: fromHex(job.id), members });
}

for (const vector of JSON.parse(text(file("ballot/testdata/ballots-3.json")))) {
  test(`the ballot ${vector.name}`, () => {
    const job = jobOf(vector);
    assert.deepEqual(
      [hex(job.digest), job.k, String(job.beta), job.block, job.powers, job.K, job.smudged, job.rule.bits],
      [vector.job.digest, vector.job.slots, vector.job.beta, vector.counter_slots, vector.powers, vector.decrypted, vector.smudged, vector.bits.length],
    );
    const bytes = file(`ballot/testdata/${vector.ballot_file}`);
    const ballot = readBallot(bytes);
    assert.deepEqual([hex(ballot.digest), ballot.turn, hex(ballot.changeKey)], [vector.ballot_digest, vector.turn, vector.change_key]);
    const poll = { number: BigInt(vector.poll), registrar: fromHex(vector.job.registrar), job, key: readJobKey(job, file(`ballot/testdata/${vector.key_file}`)) };
    verifyBallot(poll, ballot);

    // The digests that were signed stay as they are, so only the proof can refuse these.
    for (const proof of someFlipped(ballot.proof, 5)) assert.throws(() => verifyBallot(poll, { ...ballot, proof }), Invalid);
    assert.throws(() => verifyBallot(poll, { ...ballot, ciphertext: flipped(ballot.ciphertext, ballot.ciphertext.length - 3) }), /does not hold/);
    assert.throws(() => verifyBallot({ ...poll, number: 8n }, ballot), /another poll/);
    if (ballot.turn !== 1) return;

    // No byte of a change's header, parent or signature is free.
    for (const at of [...list(231, (i) => i), ...list(359 + 64, (i) => bytes.length - 1 - i)]) {
      for (const damaged of [flipped(bytes, at), bytes.subarray(0, at)]) {
        assert.throws(() => verifyBallot(poll, readBallot(damaged)), Invalid);
        assert.notEqual(hex(ballotDigest(damaged)), vector.ballot_digest);
      }
    }
  });
}

function sumOf(vectors) {
  const sum = new Float64Array(vectors[0].length);
  for (const vector of vectors) addTo(sum, vector);
  return sum;
}

for (const name of ["standard", "toy", "toy-wide"]) {
  test(`the committee ${name}`, () => {
    const folder = `bfv/testdata/committee/${name}`;
    const all = (kind) => readdirSync(path(folder)).sort().filter((f) => f.startsWith(kind)).map((f) => [Number(f.slice(kind.length)), file(`${folder}/${f}`)]);
    const facts = JSON.parse(text(file(`${folder}/facts.json`)));
    const { profile, members: n, threshold: t, slots: k, decrypted: K, beta, locked } = facts.params;
    const N = profile === "toy" ? 256 : 2048;
    const job = committeeOf({ profile, N, n, t, k, K, beta: BigInt(beta), locked, network: fromHex(facts.network), digest: fromHex(facts.job_digest) });
    const keys = all("operator-key-").map(([, bytes]) => readOperatorKey(job, bytes));

    const dealings = all("dealing-").map(([dealer, bytes]) => ({ dealer, ...readDealing(job, bytes) }));
    for (const dealing of dealings) verifyDealing(job, keys, dealing.dealer, dealing);
    assert.throws(() => verifyDealing(job, keys, 2, dealings[0]), Invalid);
    let end = 0;
    const lineEnds = Object.values(job.lines).map((length) => (end += length) - 1);
    for (const at of lineEnds) {
      const slices = dealings[0].slices.with(n - 1, dealings[0].slices[n - 1].with(at, 1));
      assert.throws(() => verifyDealing(job, keys, 1, { ...dealings[0], slices }), /equations/);
    }
    const keyDigest = readJobKey(job, pack(sumOf(dealings.map(({ b }) => b)))).digest;
    const slices = list(job.seats, (i) => sumOf(dealings.map((dealing) => dealing.slices[i])));
    slices.forEach((slice, i) => assert.equal(hex(sha256(pack(slice))), facts[`slice_sha256_${i + 1}`]));

    const packed = file(`${folder}/total`);
    const total = readTotal(job, packed);
    assert.deepEqual([keyDigest, total.digest, total.c1Digest].map(hex), [facts.key_digest, facts.total_digest, facts.total_c1_digest]);
    for (const damaged of [packed.subarray(0, -1), ...list(4, (i) => flipped(packed, 32 + i))]) assert.throws(() => readTotal(job, damaged), Invalid);
    const shares = all("share-").map(([member, bytes]) => {
      const seat = { keyDigest, member, slice: pack(slices[member - 1]) };
      const [value, proof] = [bytes.subarray(0, packedLength(total.c0.length)), bytes.subarray(packedLength(total.c0.length))];
      verifyShare(job, seat, total, value, proof);
      assert.throws(() => verifyShare(job, seat, total, flipped(value, 0), proof), Invalid);
      assert.throws(() => verifyShare(job, seat, readTotal(job, flipped(packed, 0)), value, proof), Invalid);
      return { member, value: unpack(value, total.c0.length) };
    });

    let pad = new Float64Array(K);
    if (locked) {
      const release = file(`${folder}/release`);
      pad = verifyRelease(job, keys[n], slices[n], release);
      assert.equal(hex(sha256(pack(pad))), facts.pad_sha256);
      assert.throws(() => verifyRelease(job, keys[n], slices[n], flipped(release, 9)), Invalid);
      for (const at of lineEnds.slice(0, 2)) assert.throws(() => verifyRelease(job, keys[n], slices[n].with(at, 1), release), Invalid);
    }
    assert.deepEqual(Array.from(recombine(total.c0, shares), (slot, i) => sub(slot, pad[i])), facts.slots);
  });
}

for (const vector of text(file("disclosure/testdata/vectors.jsonl")).trim().split("\n").map((line) => JSON.parse(line))) {
  test(`the plan for ${vector.Name}`, () => {
    const { Roll: breakdowns, Uses: uses, GroupMinimum: groupMinimum, CellMinimum: cellMinimum, Ranked: ranked } = vector.Policy;
    const policy = { breakdowns, uses, groupMinimum, cellMinimum, ranked };
    const plan = planOf(policy, new Map(vector.Counts.entries()));
    assert.deepEqual(plan.withheld.map((group) => Object.values(groupsOf(policy)[group])), (vector.Withheld ?? []).map(Object.values));
    assert.equal(hex(plan.digest), vector.Digest);
    if (!vector.Serials) return;
    const precincts = precinctsOf(fromHex(vector.Rows), vector.Serials);
    assert.deepEqual(vector.Serials.map((serial) => precincts.get(serial)), vector.Precincts);
  });
}

test("a pick's limits are refused just when no picks meet them", () => {
  let state = 1;
  const below = (bound) => (state = (state * 48271) % 2147483647) % bound;
  const outcomes = new Set();
  for (let trial = 0; trial < 2000; trial++) {
    const limits = (count) => {
      const max = 1 + below(count);
      return { min: below(max + 1), max, maxCost: below(3 * count) };
    };
    const categories = [[0, 3], [1, 2, 5]].map((options) => ({ options, ...limits(options.length) }));
    const pick = { ...limits(7), options: 7, costs: list(7, () => below(6)), maxCost: 1 + below(20), categories };
    const meets = (picked, { min, max, maxCost }) =>
      picked.length >= min && picked.length <= max && (!maxCost || picked.reduce((sum, option) => sum + pick.costs[option], 0) <= maxCost);
    const answers = list(127, (i) => list(7, (option) => option).filter((option) => ((i + 1) >> option) & 1));
    const legal = answers.some((picked) => meets(picked, pick) && categories.every((c) => meets(picked.filter((option) => c.options.includes(option)), c)));
    (legal ? assert.doesNotThrow : assert.throws)(() => checkPickLimits(pick), /no picks/);
    outcomes.add(legal);
  }
  assert.equal(outcomes.size, 2);
});
