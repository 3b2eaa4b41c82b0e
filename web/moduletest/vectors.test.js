import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { toHex } from "../module/bytes.js";
import { digestOf, stubOf } from "../module/crypto/ballot.js";
import { isLegal, leastAnswer } from "../module/crypto/question.js";
import { sign, signOften } from "../module/crypto/signature.js";
import { rehearsalsFor } from "../module/engine.js";
import { Policy } from "../module/net/delivery/policy.js";
import { orderOf, preferring, stripeOf } from "../module/net/order.js";
import { multiply, pack, q, reduce, unpack, vector } from "../module/prover/field.js";
import { makeBallot } from "../module/prover/vote.js";
import { vectors, vectors3 } from "./vectors.js";

test("ballots with fixed randomness are Go's, byte for byte", () => {
  assert.ok(vectors.length > 0);
  for (const { name, order, ballot, ballot_digest: digest } of vectors) {
    assert.ok(Buffer.from(makeBallot(order)).equals(ballot), name);
    assert.equal(toHex(digestOf(ballot)), digest, name);
  }
});

for (const { name, order, ballot, ballot_digest: digest, stub } of vectors3) {
  test(`version 3's ballot ${name} and its stub are Go's, byte for byte`, () => {
    assert.ok(order.job.questions.every((question, i) => isLegal(question, order.answers[i])));
    assert.equal(toHex(digestOf(ballot)), digest);
    assert.equal(toHex(stubOf(ballot)), stub);
    assert.ok(Buffer.from(makeBallot(order)).equals(ballot));
  });
}

test("only a wide ballot is rehearsed on small ones", () => {
  const { order } = vectors3.find(({ order: { job }, turn }) => job.profile === "standard" && !turn);
  const asking = (options) => ({ ...order.job, questions: [{ kind: "pick", options, min: 0, max: 1 }] });
  assert.deepEqual(rehearsalsFor(asking(160)), [asking(160)]);
  const sizes = rehearsalsFor(asking(1000)).map((job) => makeBallot({ ...order, job, answers: job.questions.map(leastAnswer) }).length);
  assert.ok(sizes.length > 0 && Math.max(...sizes) < 40_000, String(sizes));
});

test("a secret that signs often gives the same signatures", () => {
  const secrets = [1, 2].map((byte) => new Uint8Array(32).fill(byte));
  for (const message of [new Uint8Array(), Uint8Array.of(7)]) {
    for (const secret of secrets) assert.equal(toHex(signOften(message, secret)), toHex(sign(message, secret)));
  }
});

test("an answer with a hole in it is not taken for the least value", () => {
  const [question, answer] = [{ kind: "number", options: 2, min: 3, max: 9 }, []];
  answer[1] = 5;
  assert.ok(!isLegal(question, answer));
});

test("the prover leaves nothing in its vectors", () => {
  const left = vector(1).fill(7);
  makeBallot(vectors[0].order);
  assert.equal(left[0], 0);
});

test("products in doubles are exact, even at the edges", () => {
  const half = (q - 1) / 2;
  const edges = [0, 1, 2 ** 17, 2 ** 26 + 1, 2 ** 27 - 1, 2 ** 50 - 2 ** 17, half - 1, half, half + 1].flatMap((x) => [x, -x]);
  const values = [...edges, ...Array.from({ length: 500 }, () => Math.round((Math.random() - 0.5) * q))];
  for (const a of values) {
    for (const b of values) {
      const product = multiply(a, b);
      if (Math.abs(product) >= q || (BigInt(a) * BigInt(b) - BigInt(product)) % BigInt(q) !== 0n) assert.fail(`${a} × ${b} gave ${product}`);
    }
  }
  unpack(pack(Float64Array.from(values)), values.length).forEach((x, i) => assert.ok(reduce(x - values[i]) === 0));
});

test("a ballot begins at the gateway that Go's does", () => {
  const cases = JSON.parse(readFileSync(new URL("../../internal/net/casting/testdata/stripes.json", import.meta.url)));
  assert.ok(cases.length > 0);
  for (const { timeMs, opensMs, closesMs, stripe, poll, serial, gateways, first } of cases) {
    assert.equal(stripeOf({ timeMs, spec: { opensMs, closesMs } }), stripe);
    assert.equal(orderOf(poll, serial, stripe, gateways)[0], first);
  }
});

test("the gateway that has a connection is among the first two", () => {
  assert.deepEqual(preferring([2, 0, 1, 3], 3), [2, 3, 0, 1]);
  for (const connected of [2, 0, -1]) assert.deepEqual(preferring([2, 0, 1, 3], connected), [2, 0, 1, 3]);
});

test("the policy does what Go's does", () => {
  const stories = JSON.parse(readFileSync(new URL("../../internal/net/casting/testdata/vectors.json", import.meta.url)));
  assert.ok(stories.length > 0);
  for (const { name, order, own, closes = 0, voters = 0, roundTrip = 0, upload = 0, draw = 0, due, ahead, turns } of stories) {
    const policy = new Policy(order, { own, closes, voters, roundTrip, upload, draw, due, ahead });
    for (const { at = 0, event, gateway = 0, stub = false, reason, pause, outOfTouch, ticket, stubs = [], uploads = [], movedOn = false, wake = 0, verdict = false, lone = false } of turns) {
      if (event === "receipt") break;
      if (event) policy[event]({ gateway, isStub: stub }, at, reason ?? pause);
      if (outOfTouch) policy.outOfTouch({ gateway });
      if (ticket) policy.ticketed();
      const step = policy.step(at);
      const sends = [...stubs.map((gateway) => ({ gateway, isStub: true })), ...uploads.map((gateway) => ({ gateway, isStub: false }))];
      if (verdict) assert.deepEqual([step.isDone, step.refusal?.reason ?? "AllLied", step.refusal?.isLone ?? false], [true, verdict, lone], name);
      else assert.deepEqual(step, { isDone: false, sends, hasMovedOn: movedOn, wake }, `${name}, at ${at}`);
    }
  }
});
