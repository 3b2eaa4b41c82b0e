// A change of a voter's last ballot, while that is slow to come. No case depends on how long anything takes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBase64, toBase64 } from "../module/bytes.js";
import { stubOf, termsOf } from "../module/crypto/ballot.js";
import { format3 } from "../module/crypto/format3.js";
import { encode } from "../module/log/encode.js";
import { giveNotice } from "../module/net/delivery/delivery.js";
import { isLater } from "../module/net/clock.js";
import { deliverOnceProved, seal, unseal } from "../module/net/delivery/provisional.js";
import { read } from "../module/net/read.js";
import { Link } from "../module/net/gateways.js";
import { makeChangeOfLast, seededBy } from "../module/changing.js";
import { Chain3 } from "../module/crypto/chain.js";
import { checkChange, newChangeCode } from "../module/crypto/change.js";
import { makeBallot } from "../module/prover/vote.js";
import { asLoneWord, Refusal } from "../module/refusal.js";
import { vectors3 } from "./vectors.js";

const { order } = vectors3.find(({ turn }) => turn === 1);
const { job, pass, answers, code } = order;

const withParent = ({ code, replaces }) => ({ code, replaces: replaces && fromBase64(replaces) });
const poll = {
  id: job.poll,
  changes: job.changes,
  checkPass: () => termsOf(order.replaces),
  checkChange: (_, terms) => checkChange(job, pass, withParent(terms)),
  async makeBallot(_, answers, terms) {
    poll.checkChange(pass, terms);
    return { seal: () => toBase64(makeBallot({ ...order, answers, ...withParent(terms), seed: new Chain3("test", terms[seededBy]).digest })) };
  },
};

const ciphertextOf = (stub) => stub.subarray(format3.headerSize, format3.headerSize + 32);
const isWithdrawal = (stub) => stub[format3.headerSize + 32] === 1;

/** The last ballot is what last() gives, once there is a ticket. All gateways but one refuse a notice. */
function outage(t, last, options) {
  const seen = { requests: [] };
  let onTicket;
  const ticketed = new Promise((resolve) => (onTicket = resolve));
  t.mock.method(globalThis, "fetch", async (url, { body }) => {
    seen.requests.push({ url, body });
    if (!url.startsWith("new/")) return Response.json({ message: "AlreadyVoted: no", details: [{}] }, { status: 400 });
    if (url.includes("ticket=given")) onTicket();
    return new Response(encode("CastResponse", { room: true }), { status: 202, headers: { "Quorumglass-Ticket": "given" } });
  });
  const route = { gateways: ["old", "older", "new"], stripe: 4096, spec: { closesMs: 0 } };
  const way = { link: new Link(), listing: { urlsOf: () => route.gateways, look() {} } };
  const network = { findReceipt: () => ticketed.then(last), ballotOf: async () => toBase64(order.replaces) };
  const give = (stub, casting) => giveNotice(stub, route, way, casting);
  seen.made = makeChangeOfLast(network, { giveNotice: give, isLater: async (ledgerMs, ownMs) => ledgerMs > ownMs }, { poll, pass, answers }, { code, onNotice: (notice) => (seen.notice = notice), ...options });
  return seen;
}

const first = () => ({ turn: 0, isFinal: false });

test("a change has the ciphertext and the ticket of its notice", async (t) => {
  const { made, requests } = outage(t, first);
  const { ballot, tickets } = await made;
  assert.deepEqual(tickets, ["new given"]);
  assert.equal(termsOf(fromBase64(ballot)).turn, 1);
  for (const { url, body } of requests) {
    assert.match(url, /\/stub/);
    assert.ok(!isWithdrawal(body));
    assert.deepEqual(ciphertextOf(body), ciphertextOf(stubOf(fromBase64(ballot))));
  }
});

test("a second try shows the first's ticket, but only for the same change", async (t) => {
  const earlier = outage(t, first);
  await earlier.made;
  const again = outage(t, first, { notice: earlier.notice, code: code.toLowerCase() });
  assert.deepEqual(await again.made, await earlier.made);
  assert.match(again.requests[0].url, /ticket=given/);

  const other = outage(t, first, { notice: { ...earlier.notice, salt: "another" } });
  await other.made;
  assert.doesNotMatch(other.requests[0].url, /ticket/);
});

test("a wrong code withdraws the notice", async (t) => {
  const { made, requests } = outage(t, first, { code: newChangeCode() });
  await assert.rejects(made, { reason: "NotAllowed" });
  assert.ok(requests.some(({ url, body }) => url === "new/stub" && isWithdrawal(body)));
});

test("one gateway's word does not end a notice", async (t) => {
  const words = [() => Promise.reject(asLoneWord(new Refusal("Gone", "it says")))];
  assert.deepEqual((await outage(t, () => (words.pop() ?? first)()).made).tickets, ["new given"]);
});

test("a change that cannot be made says why", async (t) => {
  await assert.rejects(outage(t, () => null).made, { reason: "NotFound" });
  await assert.rejects(outage(t, () => ({ turn: 0, isFinal: true })).made, { reason: "NotCounted" });
});

test("a ballot that was counted after the change began stands, at a later try too", async (t) => {
  const beganMs = Date.now() - 60_000;
  const later = () => ({ ...first(), countedMs: beganMs + 1 });
  const tried = outage(t, later, { beganMs });
  await assert.rejects(tried.made, { reason: "AlreadyVoted", receipt: later() });
  assert.ok(tried.requests.some(({ body }) => isWithdrawal(body)));
  await assert.rejects(outage(t, later, { notice: tried.notice }).made, { reason: "AlreadyVoted" });
  assert.ok(await outage(t, later, { notice: tried.notice, beganMs: beganMs + 1 }).made);
});

test("this device's clock gives way to all the gateways, and not to one", async (t) => {
  const hourMs = 3_600_000;
  const countedASecondAgo = (aheadMs) => {
    t.mock.method(globalThis, "fetch", async (url) => Response.json({ timeMs: String(Date.now() + aheadMs[url[0]]) }));
    return isLater((ask, options) => read(["0", "1"], new Link(), ask, options), Date.now() + aheadMs[1] - 1000, Date.now() - 60_000);
  };
  assert.equal(await countedASecondAgo([-hourMs, -hourMs]), true);
  assert.equal(await countedASecondAgo([hourMs, 0]), true);
});

test("a ballot for a key that the present era does not prove is never uploaded, even from another program", async (t) => {
  const [ballot, urls] = [order.replaces, []];
  let [onTicket, tickets] = [undefined, []];
  t.mock.method(globalThis, "fetch", async (url) => {
    urls.push(url);
    if (url.includes("/cast")) return Response.json({ message: "TooLarge: uploaded", details: [{}] }, { status: 400 });
    if (url.includes("ticket=given")) onTicket();
    return new Response(encode("CastResponse", { room: true }), { status: 202, headers: { "Quorumglass-Ticket": "given" } });
  });
  const [old, present] = [1, 2].map((byte) => new Uint8Array(32).fill(byte));
  const sealed = seal(ballot, old);
  const cast = (proved) => {
    const route = { gateways: ["one"], stripe: 4096, spec: { closesMs: 0 } };
    const network = { link: new Link(), listing: { urlsOf: () => route.gateways, look() {} } };
    const ticketed = new Promise((resolve) => (onTicket = resolve));
    return deliverOnceProved(unseal(sealed), () => [route, network], () => ticketed.then(() => proved), { tickets, onTickets: (all) => (tickets = all) });
  };
  await assert.rejects(cast(present), { reason: "BadProof" });
  await assert.rejects(cast(present), { reason: "BadProof" });
  assert.ok(urls.every((url) => url.startsWith("one/stub")));
  await assert.rejects(cast(old), /uploaded/);
  assert.equal(urls.at(-1), "one/cast?ticket=given");
});
