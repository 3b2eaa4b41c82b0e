// Casting and reading, over real HTTP, against gateways that are only scripts.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { encode } from "../module/log/encode.js";
import { cast } from "../module/net/cast.js";
import { Link } from "../module/net/gateways.js";
import { orderOf } from "../module/net/order.js";
import { read } from "../module/net/read.js";
import { connect } from "../module/quorumglass.js";
import { Refusal } from "../module/refusal.js";

const servers = [];
after(() => servers.forEach((server) => server.close().closeAllConnections()));

async function serve(script) {
  const server = createServer((request, response) => request.resume().on("end", () => script(response, request)));
  servers.push(server);
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const inLineBytes = Uint8Array.of(3 << 3, 1);
const [good, forged] = [{ serial: 1 }, { serial: 2 }];

const oddShapes = [null, 7, "text", [], { receipt: null }, { message: { toString: null }, details: [{}] }, { code: "constructor" }];

const hang = () => {};
const json = (body) => (response) => response.end(JSON.stringify(body));
const refuse = (reason) => (response) => response.writeHead(400).end(JSON.stringify({ message: `${reason}: no`, details: [{}] }));
const proxyError = (response) => response.writeHead(502).end("<h1>Bad gateway</h1>");
const inLine = (then) => (response) => response.writeHead(202).write(inLineBytes, () => then(response));
const answer = (message) => inLine((response) => response.end(encode("CastResponse", message)));
const holds = (then) => (response) => then(response.setHeader("Quorumglass-Ticket", "abc"));
const hasVoted = (lookUp) => (response, { url }) => (url.includes("GetReceipt") ? lookUp : refuse("AlreadyVoted"))(response);

/** Casts for voter 0 of poll 0, who tries the scripts in their order. */
async function castTo(scripts, options) {
  const urls = await Promise.all(scripts.map(serve));
  const stripe = 4096;
  const order = orderOf(0, 0, stripe, urls.length);
  const check = (receipt) => {
    if (receipt?.serial !== good.serial) throw new Refusal("FalseAnswer", "it is not in the log");
    return receipt;
  };
  return cast(new Uint8Array(200), { gateways: urls.map((_, gateway) => urls[order.indexOf(gateway)]), stripe }, new Link(), check, options);
}

async function readFrom(scripts) {
  return read(await Promise.all(scripts.map(serve)), new Link(), async (call) => {
    const { isTrue } = await call("GetJob");
    if (!isTrue) throw new Refusal("FalseAnswer", "it is not in the log");
    return isTrue;
  });
}

test("one honest gateway is enough for a receipt", { concurrency: true }, (t) => {
  const faults = {
    "hangs": hang,
    "is a proxy's error": proxyError,
    "says in line, and no more": inLine(hang),
    "says in line, and ends": inLine((response) => response.end()),
    "says in line, and dies": inLine((response) => response.destroy()),
    "sends noise": (response) => response.end("\xff\xff"),
    "sends without end": inLine(function more(response) { response.write(new Uint8Array(1 << 20), (error) => error || more(response)); }),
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

test("an earlier ballot's receipt is fetched", async () => {
  assert.deepEqual(await castTo([hasVoted(json({ receipt: good }))]), good);
});

test("a receipt outlasts its poll", async () => {
  const gone = (lookUp) => (response, { url }) => (url.includes("GetReceipt") ? lookUp : refuse("Gone"))(response);
  assert.deepEqual(await castTo([gone(json({ receipt: good }))]), good);
  await assert.rejects(castTo([gone(refuse("NotFound"))]), { reason: "Gone" });
  await assert.rejects(castTo([gone(refuse("NotFound"))], { tickets: ["earlier"] }), { reason: "NotCounted" });
});

test("a ticket goes to the next gateway, also if that has called the ballot late", async () => {
  const slowTicket = (response) => setTimeout(() => inLine(hang)(response.setHeader("Quorumglass-Ticket", "abc")), 600);
  const honours = (response, { url }) => (url.endsWith("ticket=abc") ? answer({ receipt: good })(response) : response.writeHead(203).flushHeaders());
  let kept;
  assert.deepEqual(await castTo([slowTicket, honours], { onTickets: (tickets) => (kept = tickets) }), good);
  assert.deepEqual(kept, ["0:abc"]);
  assert.deepEqual(await castTo([honours], { tickets: kept }), good);
});

test("a liar's tickets take one place, however often the ballot is cast", async () => {
  const gives = (ticket, then) => (response) => then(response.setHeader("Quorumglass-Ticket", ticket));
  const leaves = inLine((response) => response.destroy());
  let kept;
  const onTickets = (tickets) => (kept = tickets);
  await castTo([gives("junk", leaves), answer({ receipt: good })], { onTickets });
  await castTo([gives("more", leaves), gives("true", answer({ receipt: good }))], { onTickets, tickets: kept });
  assert.deepEqual(kept, ["0:junk", "1:true"]);
});

test("a lone word comes with the other gateways' reasons", async () => {
  await assert.rejects(castTo([refuse("Expired"), refuse("Revoked")]), { isLoneWord: true, reasons: ["Expired", "Revoked"] });
});

test("a ballot is given up for a reason", async () => {
  await assert.rejects(castTo([refuse("Revoked"), refuse("Revoked"), hang]), { reason: "Revoked" });
  await assert.rejects(castTo([answer({ refusal: { reason: "TooLate" } })]), { reason: "NotCounted" });
  await assert.rejects(castTo([answer({ receipt: forged }), answer({ receipt: forged })]), { reason: "FalseAnswer" });
});

test("a voter is told when its place is lost, and regained", async () => {
  const [told, turns] = [[], [inLine((response) => response.end()), answer({ receipt: good })].map(holds)];
  await castTo([(response) => turns.shift()(response)], { onProgress: (state) => told.push(state) });
  assert.deepEqual(told, ["inLine", "retrying", "inLine"]);
});

test("a voter is told that the ballot is in line only when two gateways hold the poll for it", { concurrency: true }, (t) => {
  const slowly = inLine((response) => setTimeout(() => response.end(encode("CastResponse", { receipt: good })), 200));
  const paused = (then) => (response) => setTimeout(() => then(response.setHeader("Quorumglass-Fresh", 10)), 50);
  const cases = {
    "two hold it": [[holds(inLine(hang)), holds(slowly)], true],
    "one does": [[holds(slowly), hang], false],
    "the second has it only by a ticket": [[holds(inLine(hang)), slowly], false],
    "the only one does": [[holds(slowly)], true],
    "the only one was paused as it answered": [[paused(holds(slowly))], false],
  };
  return Promise.all(Object.entries(cases).map(([name, [scripts, isTold]]) => t.test(name, async () => {
    const told = [];
    await castTo(scripts, { onProgress: (state) => told.push(state) });
    assert.equal(told.includes("inLine"), isTold);
  })));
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
