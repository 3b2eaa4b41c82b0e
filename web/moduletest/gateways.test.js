// Casting and reading, over real HTTP, against gateways that are only scripts.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { termsOf } from "../module/crypto/ballot.js";
import { encode } from "../module/log/encode.js";
import { Evidence } from "../module/log/evidence.js";
import { decode } from "../module/log/wire.js";
import { followAgenda } from "../module/net/agenda.js";
import { deliver } from "../module/net/delivery/delivery.js";
import { Link, sendBallot } from "../module/net/gateways.js";
import { orderOf } from "../module/net/order.js";
import { read } from "../module/net/read.js";
import { makeBallot } from "../module/prover/vote.js";
import { connect } from "../module/quorumglass.js";
import { Refusal } from "../module/refusal.js";
import { vectors3 } from "./vectors.js";

const servers = [];
after(() => servers.forEach((server) => server.close().closeAllConnections()));

async function serve(script) {
  const server = createServer((request, response) => request.resume().on("end", () => script(response, request)));
  servers.push(server);
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const heldBytes = Uint8Array.of(3 << 3, 1);
const [good, forged] = [{ serial: 1 }, { serial: 2 }];

const oddShapes = [null, 7, "text", [], { receipt: null }, { message: { toString: null }, details: [{}] }, { code: "constructor" }];

const hang = () => {};
const json = (body) => (response) => response.end(JSON.stringify(body));
const refuse = (reason) => (response) => response.writeHead(400).end(JSON.stringify({ message: `${reason}: no`, details: [{}] }));
const proxyError = (response) => response.writeHead(502).end("<h1>Bad gateway</h1>");
const held = (then) => (response) => response.writeHead(202).write(heldBytes, () => then(response));
const answer = (message) => held((response) => response.end(encode("CastResponse", message)));
const isLookUp = (url) => /GetFates|GetReceipt/.test(url);
const hasVoted = (lookUp) => (response, { url }) => (isLookUp(url) ? lookUp : refuse("AlreadyVoted"))(response);

const ballot = await makeBallot(vectors3[0].order);
const evidence = {
  fate: () => "taken",
  receiptOf(_, receipt) {
    if (receipt?.serial !== good.serial) throw new Refusal("FalseAnswer", "it is not in the log");
    return receipt;
  },
};

/** Casts for a voter who tries the gateways in this order. Each is a script or a URL. The first few may be the poll's own. */
async function castTo(scripts, { own = 0, link = new Link(), ...options } = {}) {
  const urls = await Promise.all(scripts.map((script) => (typeof script === "string" ? script : serve(script))));
  const [{ poll, serial }, stripe] = [termsOf(ballot), 4096];
  const order = orderOf(poll, serial, stripe, urls.length);
  const gateways = urls.map((_, gateway) => urls[order.indexOf(gateway)]);
  const network = { evidence, link, listing: { urlsOf: () => gateways, look() {} }, read: (ask, options) => read(urls, link, ask, options) };
  return deliver(ballot, { gateways, own: urls.slice(0, own), stripe, spec: { closesMs: Date.now() + 3_600_000 } }, network, options);
}

async function readFrom(scripts) {
  return read(await Promise.all(scripts.map(serve)), new Link(), async (call) => {
    const { isTrue } = await call("GetJob");
    if (!isTrue) throw new Refusal("FalseAnswer", "it is not in the log");
    return isTrue;
  });
}

test("what is not a gateway's own answer does not put it out", { concurrency: true }, (t) => {
  const mishaps = {
    "a proxy's page": (response) => response.end("<h1>Back in a moment</h1>"),
    "half a receipt": held((response) => response.end(encode("CastResponse", { receipt: good }).subarray(0, -1))),
    "a proxy's limit": (response) => response.writeHead(429).end(JSON.stringify({ code: "resource_exhausted" })),
  };
  return Promise.all(Object.entries(mishaps).map(([name, mishap]) => t.test(name, async () => {
    const scripts = [mishap];
    assert.equal((await castTo([(response) => (scripts.pop() ?? answer({ receipt: good }))(response)])).serial, good.serial);
  })));
});

test("one honest gateway is enough for a receipt", { concurrency: true }, (t) => {
  const faults = {
    "hangs": hang,
    "is a proxy's error": proxyError,
    "holds it, and no more": held(hang),
    "holds it, and ends": held((response) => response.end()),
    "holds it, and dies": held((response) => response.destroy()),
    "sends noise": (response) => response.end("\xff\xff"),
    "sends without end": held(function more(response) { response.write(new Uint8Array(1 << 20), (error) => error || more(response)); }),
    "forges a receipt": answer({ receipt: forged }),
    "says too late": refuse("TooLate"),
    "cannot show that the pass has voted": hasVoted(refuse("NotFound")),
    "shows a forgery for it": hasVoted(json({ receipt: forged })),
    ...Object.fromEntries(oddShapes.map((shape) => [`shows ${JSON.stringify(shape)} for it`, hasVoted(json(shape))])),
    ...Object.fromEntries(oddShapes.map((shape) => [`refuses with ${JSON.stringify(shape)}`, (response) => response.writeHead(400).end(JSON.stringify(shape))])),
  };
  return Promise.all(Object.entries(faults).map(([name, fault]) => t.test(`the first ${name}`, async () => {
    assert.deepEqual(await castTo([fault, answer({ receipt: good })]), good);
  })));
});

test("an organiser's gateways turn no voter away", async () => {
  assert.deepEqual(await castTo([refuse("Ineligible"), refuse("Ineligible"), answer({ receipt: good })], { own: 2 }), good);
});

test("an earlier ballot's receipt is fetched", async () => {
  assert.deepEqual(await castTo([hasVoted(json({ receipt: good }))]), good);
});

test("a receipt outlasts its poll", async () => {
  const gone = (lookUp) => (response, { url }) => (isLookUp(url) ? lookUp : refuse("Gone"))(response);
  assert.deepEqual(await castTo([gone(json({ receipt: good }))]), good);
  await assert.rejects(castTo([gone(refuse("NotFound"))]), { reason: "Gone" });
  await assert.rejects(castTo([gone(refuse("NotFound"))], { tickets: ["giver earlier"] }), { reason: "NotCounted" });
  await assert.rejects(castTo([gone(refuse("Gone"))], { tickets: ["giver earlier"] }), { reason: "Gone" });
});

test("a ticket goes to the next gateway, also if that has called the ballot late", async () => {
  const slowTicket = (response) => setTimeout(() => held(hang)(response.setHeader("Quorumglass-Ticket", "abc")), 600);
  const honours = (response, { url }) => (url.endsWith("ticket=abc") ? answer({ receipt: good })(response) : response.writeHead(203).flushHeaders());
  const giver = await serve(slowTicket);
  let kept;
  assert.deepEqual(await castTo([giver, honours], { onTickets: (tickets) => (kept = tickets) }), good);
  assert.deepEqual(kept, [`${giver} abc`]);
  assert.deepEqual(await castTo([honours], { tickets: kept }), good);
});

test("a liar's tickets take one place, however often the ballot is cast", async () => {
  const gives = (ticket, then) => (response) => then(response.setHeader("Quorumglass-Ticket", ticket));
  const leaves = held((response) => response.destroy());
  let kept;
  const onTickets = (tickets) => (kept = tickets);
  let given = 0;
  const liar = await serve((response) => gives(`junk${++given}`, leaves)(response));
  const honest = await serve(gives("true", answer({ receipt: good })));
  await castTo([liar, answer({ receipt: good })], { onTickets });
  await castTo([liar, honest], { onTickets, tickets: kept });
  assert.deepEqual(kept, [`${liar} junk1`, `${honest} true`]);
});

test("a lone word comes with the other gateways' reasons", async () => {
  await assert.rejects(castTo([refuse("Expired"), refuse("OverWeight")]), { isLoneWord: true, reasons: ["Expired", "OverWeight"] });
  await assert.rejects(castTo([refuse("Expired"), refuse("Revoked")]), { reason: "Unavailable" });
});

test("a ballot is given up for a reason", async () => {
  await assert.rejects(castTo([refuse("Revoked"), refuse("Revoked"), hang]), { reason: "Revoked" });
  await assert.rejects(castTo([answer({ refusal: { reason: "TooLate" } })], { tickets: ["giver earlier"] }), { reason: "NotCounted" });
  await assert.rejects(castTo([answer({ receipt: forged }), answer({ receipt: forged })]), { reason: "FalseAnswer" });
});

test("a voter is promised nothing before the receipt, and is told of a setback", async () => {
  const holds = (then) => (response) => then(response.setHeader("Quorumglass-Ticket", "abc"));
  for (const [first, want] of [[answer({ receipt: good }), []], [held(hang), ["retrying"]]]) {
    const told = [];
    await castTo([first, answer({ receipt: good })].map(holds), { onProgress: (state) => told.push(state) });
    assert.deepEqual(told, want);
  }
});

test("a read gets past gateways that hang, lie or refuse", async () => {
  const honest = json({ isTrue: true });
  assert.deepEqual(await Promise.all([readFrom([hang, hang, hang, honest]), readFrom([json({}), proxyError, refuse("NotFound"), honest])]), [true, true]);
  await assert.rejects(readFrom([refuse("NotFound"), hang]), { reason: "NotFound", isLoneWord: true });
  assert.ok(await readFrom([...oddShapes.map(json), honest]));
  await assert.rejects(readFrom([json({}), json({})]), { reason: "FalseAnswer" });
});

test("one gateway under two names is one witness", async () => {
  const [alias, liar, second, honest] = await Promise.all([refuse("NotFound"), refuse("NotFound"), refuse("NotFound"), json({ isTrue: true })].map(serve));
  const ask = (gateways, keys) => read(gateways, new Link(), (call) => call("GetJob"), { keys: new Map(keys) });
  assert.ok(await ask([alias, liar, honest], [[liar, "a"], [honest, "b"]]));
  assert.ok(await ask([alias, liar, honest], [[alias, "a"], [liar, "a"], [honest, "b"]]));
  const stands = ({ reason, isLoneWord }) => reason === "NotFound" && !isLoneWord;
  await assert.rejects(ask([liar, second, honest], [[liar, "a"], [second, "c"], [honest, "b"]]), stands);
  await assert.rejects(ask([alias, liar], [[liar, "a"]]), stands);
});

test("a result is asked for at its last stage, so that a gateway doubts one replica's old record", async () => {
  let asked = "";
  const server = createServer(async (request, response) => {
    asked += decodeURIComponent(request.url) + (await text(request));
    refuse("NotFound")(response);
  });
  servers.push(server);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const genesis = JSON.stringify({ name: "test", signers: 1, replicas: [] });
  const network = await connect({ genesis, gateways: [`http://127.0.0.1:${server.address().port}`] });
  await assert.rejects(network.result(1), { reason: "NotFound" });
  assert.match(asked, /STAGE_COMPLETE/);
});

test("a gateway that stands in for another cannot hide a poll for good", async () => {
  let asked = 0;
  const honest = await serve((response) => (asked++ === 0 ? proxyError : json({ items: [{ id: "2", stage: "STAGE_VOTING" }] }))(response));
  const gateways = [honest, await serve(json({ items: [] }))];
  let found;
  for await ([found] of followAgenda({ gateways, link: new Link() }, 1, { signal: AbortSignal.timeout(30_000) })) if (found) break;
  assert.equal(found?.id, 2);
});

test("a voter hears of a pause, and that a gateway is out of touch", async () => {
  const signs = Uint8Array.from([...heldBytes, ...encode("CastResponse", { outOfTouch: true })]);
  const heard = [];
  const ignore = () => {};
  const send = async (script) => sendBallot(await serve(script), ballot, { isStub: true, tickets: [], onHeld: ignore, onRenewed: (isOutOfTouch) => heard.push(isOutOfTouch) });
  assert.equal((await send(answer({ pauseMs: 5000 }))).pauseMs, 5000);
  assert.ok(!heard.includes(true));
  await send((response) => response.writeHead(202).write(signs, () => response.end(encode("CastResponse", { room: true }))));
  assert.ok(heard.includes(true));
});

test("a leaf that refuses one pass proves nothing of another", () => {
  const voter = { poll: 7, serial: 0, generation: 0, group: 2, weight: 5, turn: 0 };
  const eras = { events: () => [decode("Event", encode("Event", { refused: { overWeight: [{ job: 7, cell: 2, weight: 5 }] } }))] };
  const shown = (terms) => Evidence.prototype.refusalOf.call({ eras }, { ...termsOf(ballot), ...voter, ...terms }, {});
  assert.deepEqual(Object.keys(voter).filter((term) => !(term in termsOf(ballot))), []);
  assert.equal(shown({}), "full");
  for (const term of Object.keys(voter)) assert.equal(shown({ [term]: 1 }), undefined, term);
});

test("a leaf that refuses a change proves nothing of the vote that stands", () => {
  const eras = { events: () => [decode("Event", encode("Event", { refused: { revoked: [{ job: 7, turn: 1, weight: 5 }] } }))] };
  const shown = (turn) => Evidence.prototype.refusalOf.call({ eras }, { poll: 7, serial: 0, group: 0, weight: 5, turn }, {});
  assert.deepEqual([0, 1, 2].map(shown), [undefined, "revoked", undefined]);
});

test("a voter whose clock is an hour slow gets past hung gateways as the close is near", async () => {
  const link = new Link();
  const dated = await serve((response) => response.writeHead(200, { Date: new Date(Date.now() + 3_590_000).toUTCString() }).end("{}"));
  await read([dated], link, (call) => call("GetJob"));
  const receipt = await castTo([hang, hang, answer({ receipt: good })], { link, signal: AbortSignal.timeout(25_000) });
  assert.equal(receipt.serial, good.serial);
});
