// Run by edition3_test.go: once while its poll is open, and once with its result, when the second gateway is dead and dropped.

import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, fromBase64, toBase64, utf8 } from "../../module/bytes.js";
import { chainOfBody, signatureSize } from "../../module/crypto/ballot.js";
import { openPass } from "../../module/crypto/pass.js";
import { sign } from "../../module/crypto/signature.js";
import { Evidence } from "../../module/log/evidence.js";
import { call } from "../../module/net/gateways.js";
import { connect, newChangeCode, readPass } from "../../module/quorumglass.js";

const { genesis, passes, unsent, result } = JSON.parse(process.env.SETUP);
const [network, evidence] = [await connect({ genesis }), new Evidence(genesis)];
const poll = await network.open(readPass(passes[0]).poll);
const [changer, other] = passes.map(readPass);
const answers = [[2], [], [1, -1, -1]];
const ask = (method, request) => call(poll.gateways[0], method, request);

const isCasting = (url) => /\/(cast|stub)/.test(url);
const refusal = (reason) => Response.json({ message: `${reason}: so it says`, details: [{}] }, { status: 400 });

/** Lets answer(url) stand in for the network, where it returns something. */
function intercept(t, answer) {
  const trueFetch = fetch;
  return t.mock.method(globalThis, "fetch", async (url, options) => answer(url) || trueFetch(url, options)).mock;
}

const whileOpen = {
  async "a vote is changed with its code, as often as the poll allows"() {
    const code = newChangeCode();
    const first = (await poll.makeBallot(passes[0], [[0], [3], [1, 2, -1]], { code })).seal();
    assert.equal((await network.cast(first)).turn, 0);
    await assert.rejects(poll.makeBallot(passes[0], answers, { code: newChangeCode(), replaces: first }), { reason: "NotAllowed" });
    const second = await poll.makeBallot(passes[0], answers, { code: code.toLowerCase(), replaces: first });
    const body = fromBase64(second.seal()).subarray(0, -signatureSize);
    const byThePass = sign(concat(utf8("quorumglass/v3/ballot-signature\n"), chainOfBody(body).digest), openPass(passes[0]).secret);
    await assert.rejects(network.cast(toBase64(concat(body, byThePass))), { reason: "BadSignature" });
    const { turn, fingerprint } = await network.cast(second.seal());
    assert.deepEqual([turn, fingerprint], [1, second.fingerprint]);
    await assert.rejects(poll.makeBallot(passes[0], answers, { code, replaces: second.seal() }), { reason: "NotAllowed" });
  },

  async "answers beyond a question's limits are refused"() {
    for (const picks of [[0, 2], [0, 1], [3, 3]]) await assert.rejects(poll.makeBallot(passes[1], answers.with(1, picks)), { reason: "InvalidAnswer" });
    for (const places of [[-1, -1, -1], [1, 2, 3], [2, -1, -1], [1, 1, -1]]) await assert.rejects(poll.makeBallot(passes[1], answers.with(2, places)), { reason: "InvalidAnswer" });
  },

  async "a refusal that is not proved settles nothing, and one honest gateway is enough"(t) {
    const ballot = await poll.makeBallot(passes[1], answers);
    const all = intercept(t, (url) => isCasting(url) && refusal("AlreadyVoted"));
    await assert.rejects(network.cast(ballot.seal()), { reason: "Unavailable" });
    all.restore();
    intercept(t, (url) => isCasting(url) && url.startsWith(`${poll.gateways[poll.id % 2]}/`) && refusal("TooLate"));
    assert.equal((await network.cast(ballot.seal())).fingerprint, ballot.fingerprint);
  },

  async "no part of a receipt's row is free"() {
    const { file } = await network.findReceipt(poll.id, other.serial);
    const changes = [
      (receipt) => (receipt.serial = receipt.row.row.serial = 7),
      (receipt) => (receipt.serial = receipt.row.row.serial += 2 ** 32),
      (receipt) => (receipt.serial = 7),
      (receipt) => (receipt.job = "9"),
      (receipt) => (receipt.ballotDigest = "00".repeat(32)),
      (receipt) => (receipt.row.row.turn = 1),
      (receipt) => (receipt.row.leaf = "1"),
      (receipt) => (receipt.row.place = 1),
      (receipt) => delete receipt.row,
    ];
    assert.equal(network.checkReceipt(file).file, file);
    for (const change of changes) {
      const receipt = JSON.parse(file);
      change(receipt);
      assert.throws(() => network.checkReceipt(JSON.stringify(receipt)), { reason: "FalseAnswer" }, String(change));
    }
  },
};

const afterwards = {
  async "the result is the command's"() {
    const { trusted, ...figures } = await network.result(poll.id);
    assert.deepEqual({ ...figures, trusted: trusted.slice(1) }, JSON.parse(result));
    assert.deepEqual(figures.questions[0].options.map(({ total }) => total), [9, 6, 2]);
  },

  async "a gateway that the keepers have dropped cannot put a verdict off"(t) {
    intercept(t, (url) => (isCasting(url) || url.endsWith("GetFates")) && refusal(url.startsWith(`${poll.gateways[0]}/`) ? "OverWeight" : "Overloaded"));
    const { reason, isLoneWord } = await network.cast(unsent).catch((error) => error);
    assert.deepEqual([reason, isLoneWord], ["OverWeight", undefined]);
  },

  async "no milestone can be left out, and no move"() {
    const { proof } = await ask("GetJob", { id: poll.id, withProof: true });
    assert.equal(evidence.record(poll.id, { proof }).moves.length, 2);
    for (const left of proof.leaves) assert.throws(() => evidence.record(poll.id, { proof: { ...proof, leaves: proof.leaves.filter((leaf) => leaf !== left) } }), /milestone/);
  },

  async "the seal shows who did not vote, and cannot be made to hide who did"() {
    assert.equal(await network.findReceipt(poll.id, 14), null);
    assert.equal(await network.findReceipt(poll.id, 5000), null);
    const fates = await ask("GetFates", { job: poll.id, serials: [14] });
    assert.equal(evidence.fate({ ...other, serial: 14, turn: 0 }, fates), "ended");
    assert.equal(evidence.fate({ ...other, turn: 0 }, fates), undefined);
    assert.equal(evidence.fate({ ...changer, turn: 1 }, fates), undefined);
    fates.turns[0].bits = Buffer.alloc(128).toString("base64");
    assert.equal(evidence.fate({ ...other, turn: 0 }, fates), undefined);
  },
};

for (const [name, run] of Object.entries(result ? afterwards : whileOpen)) test(name, run);
