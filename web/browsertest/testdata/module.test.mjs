// Run by module_test.go, which starts the network.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, readPass } from "quorumglass";
import { connectOrganiser } from "quorumglass/organiser";

const { gateway, liar, laggard, networkId, genesis, passes, closedPoll, closedPass, result, goBallot, goFingerprint, key } = JSON.parse(process.env.SETUP);
const unreachable = "http://127.0.0.1:1";
const answers = [[1], [0, 2], [4, 1]];

const network = await connect({ gateways: [gateway], networkId });
const poll = await network.open(readPass(passes[0]).poll);

test("only the named network is believed", async () => {
  await assert.rejects(connect({ gateways: [gateway], networkId: "00".repeat(32) }), { reason: "WrongNetwork" });
  await assert.rejects(connect({ gateways: [gateway] }), TypeError);
});

// Copies of a receipt may differ in their checkpoints and paths, and in nothing else.
function byLeaf(receipt) {
  const file = JSON.parse(receipt.file);
  return { ...receipt, file: { ...file, proof: file.proof.leaves.map(({ index, data }) => ({ index, data })) } };
}

test("a ballot counts once, and its receipt checks offline", async () => {
  assert.equal(await network.findReceipt(poll.id, 0), null);
  const ballot = await poll.makeBallot(passes[0], answers);
  const receipt = await network.cast(ballot.seal());
  assert.equal(receipt.fingerprint, ballot.fingerprint);
  assert.deepEqual(byLeaf(await network.cast(ballot.seal())), byLeaf(receipt));
  assert.deepEqual(byLeaf(await network.findReceipt(poll.id, 0)), byLeaf(receipt));
  const refusal = await network.cast((await poll.makeBallot(passes[0], answers)).seal()).catch((error) => error);
  assert.deepEqual([refusal.reason, byLeaf(refusal.receipt)], ["AlreadyVoted", byLeaf(receipt)]);

  const offline = await connect({ gateways: [unreachable], genesis });
  assert.deepEqual(offline.checkReceipt(receipt.file), receipt);
  assert.throws(() => offline.checkReceipt(JSON.stringify({ ...JSON.parse(receipt.file), serial: 7 })), { reason: "FalseAnswer" });
});

test("a ballot is cast or challenged, never both", async () => {
  const sealed = await poll.makeBallot(passes[1], answers);
  sealed.seal();
  assert.throws(() => sealed.challenge(), { reason: "Sealed" });
  const challenged = await poll.makeBallot(passes[1], answers);
  const file = JSON.parse(challenged.challenge());
  assert.throws(() => challenged.seal(), { reason: "Challenged" });
  await assert.rejects(network.cast(file.ballot), ({ reason }) => ["BadSignature", "Malformed"].includes(reason));
});

test("a cloned machine gives no two ballots one seed", async (t) => {
  const seeds = new Set();
  for (const machine of [1, 2]) {
    t.mock.method(crypto, "getRandomValues", (bytes) => bytes.fill(machine));
    for (const [pass, first] of [[passes[0], [0]], [passes[0], [1]], [passes[1], [0]]]) {
      seeds.add(JSON.parse((await poll.makeBallot(pass, answers.with(0, first))).challenge()).seed);
    }
    t.mock.restoreAll();
  }
  assert.equal(seeds.size, 6);
});

test("refusals have names", async () => {
  await assert.rejects(poll.makeBallot(passes[1], [[0, 1], [0], [0, 0]]), { reason: "InvalidAnswer" });
  await assert.rejects(poll.makeBallot(closedPass, answers), { reason: "Ineligible" });
  await assert.rejects((await network.poll(closedPoll)).makeBallot(closedPass, answers), { reason: "TooLate" });
  assert.throws(() => readPass("qg2"), { reason: "Malformed" });
  await assert.rejects(network.poll(999), { reason: "NotFound" });
  await assert.rejects(network.result(poll.id), { reason: "TooEarly" });
});

test("gateways that are down, lag or lie are passed over", async () => {
  const wary = await connect({ gateways: [unreachable, liar, laggard, gateway], genesis });
  const ballot = await (await wary.open(poll.id)).makeBallot(passes[1], answers);
  assert.equal((await wary.cast(ballot.seal())).fingerprint, ballot.fingerprint);
});

test("a ballot that Go made is cast", async () => {
  assert.equal((await network.cast(goBallot)).fingerprint, goFingerprint);
});

test("an app creates a poll, and a pass that it issues votes", async () => {
  const organiser = await connectOrganiser({ gateways: [gateway], networkId, key });
  const questions = [{ text: "Größe?", kind: "scale", min: 1, max: 3, labels: ["S", "", "L"], optional: true }, { options: ["a", "b"], max: 1 }];
  const plan = { title: "Shirts", questions, groups: ["x", "y"], rollSize: 30, maxWeight: 2 ** 40, votesMayShow: true, closesMs: Date.now() + 600_000, committee: 5, threshold: 3, fee: 1000 };
  const price = await organiser.quote(plan);
  assert.deepEqual(price, { fee: 0, maxCharge: 1 });
  await assert.rejects(organiser.createPoll({ ...plan, ...price, minBallots: 34 }), /could only fail/);
  const guarded = (voter) => organiser.quote({ ...plan, votesMayShow: false, voters: voter && Array.from({ length: 30 }, (_, i) => voter(i)) });
  await assert.rejects(guarded(), /votesMayShow/);
  await assert.rejects(guarded((i) => ({ weight: i < 10 ? 2 : 1, group: "xy"[i % 2] })), /votesMayShow/);
  assert.deepEqual(await guarded((i) => ({ weight: 2, group: "xy"[i % 2] })), price);
  await assert.rejects(organiser.quote({ ...plan, maxVoters: 9 }), /needs 10 ballots/);
  const created = await organiser.createPoll({ ...plan, ...price });
  assert.equal((await network.poll(created.id)).isWeighted, true);
  const { pass, link } = (await organiser.poll(created.id)).issue(32, { weight: 2 ** 39, group: "y" });
  assert.equal(link, `${gateway}/vote#${pass}`);
  const onRoll = JSON.parse(genesis).edition >= 4 && { roll: created.id, generation: 0 };
  assert.deepEqual(readPass(pass), { poll: created.id, serial: 32, weight: 2 ** 39, group: 1, ...onRoll });
  const ballot = await (await network.open(created.id)).makeBallot(pass, [[2], []]);
  assert.equal((await network.cast(ballot.seal())).fingerprint, ballot.fingerprint);

  for (const wrong of [[33, { group: "x" }], [0, { group: "z" }], [0, { group: "x", weight: 0 }]]) assert.throws(() => created.issue(...wrong), RangeError);
  await assert.rejects(organiser.createPoll({ ...plan, threshold: 2 }), { reason: "InvalidJob" });
  await assert.rejects(organiser.createPoll({ ...plan, titel: "x" }), /titel/);
  await assert.rejects(organiser.createPoll({ ...plan, questions: [{ ...questions[1], kind: "vote" }] }), /vote/);
  const stranger = await connectOrganiser({ genesis, key: `QUORUMGLASS-SECRET-KEY-1-${"11".repeat(32)}` });
  const damaged = `# public key: ${"22".repeat(32)}\nQUORUMGLASS-SECRET-KEY-1-${"11".repeat(32)}\n`;
  await assert.rejects(connectOrganiser({ genesis, key: damaged }), /damaged/);
  await assert.rejects(stranger.createPoll(plan), { reason: "InsufficientFunds" });
  await assert.rejects(stranger.poll(created.id), { reason: "NotAllowed" });
});

test("a call retries until it is aborted", async () => {
  const stop = new AbortController();
  let retries = 0;
  const onRetry = () => ++retries === 2 && stop.abort();
  await assert.rejects(connect({ gateways: [unreachable], networkId, signal: stop.signal, onRetry }), { name: "AbortError" });
  assert.equal(retries, 2);
});

test("a result is the command's, but that the decryption is taken on trust", async () => {
  const { trusted, ...figures } = await network.result(closedPoll);
  assert.deepEqual({ ...figures, trusted: trusted.slice(1) }, JSON.parse(result));
});
