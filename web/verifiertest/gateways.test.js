import assert from "node:assert/strict";
import test from "node:test";
import { Gateways } from "../verifier/sources/gateways.js";
import { sha256 } from "../verifier/vendor/noble.js";
import { timed } from "./timed.js";

test("a gateway that trickles holds up one call, and not each", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "fetch", async (url) => {
    now += url.startsWith("http://slow/") ? 59_000 : 10;
    return Response.json({ blobs: ["AAAA"] });
  });
  const gateways = new Gateways(["http://slow", "http://fast"]);
  for (let i = 0; i < 30; i++) await gateways.blob("a file", sha256(new Uint8Array(3)), "wrong key");
  assert.ok(now < 60_000, `it took ${now} ms`);
});

test("a record is asked for at its last stage, so that a gateway doubts one replica's old one", async (t) => {
  const fetch = t.mock.method(globalThis, "fetch", async () => Response.json({}));
  await assert.rejects(new Gateways(["http://gateway"]).record(null, 1), /has not ended/);
  assert.match(decodeURIComponent(fetch.mock.calls[0].arguments[0]) + fetch.mock.calls[0].arguments[1]?.body, /STAGE_COMPLETE/);
});

const refuses = { status: 404, body: {}, rate: 100 };

for (const order of [["http://honest", "http://liar"], ["http://liar", "http://honest"]]) {
  test(`a gateway that trickles does not hold a refusal back, with ${order[0]} first`, async (t) => {
    const { error, minutes } = await timed(t, (url) => (url.startsWith("http://liar") ? { rate: 2000 } : refuses), () => new Gateways(order).record(null, 1));
    assert.match(error.message, /status 404/);
    assert.ok(minutes < 5, `it took ${minutes} minutes`);
  });
}

test("a liar's refusal does not beat a file that takes five minutes at 64 kbit/s", async (t) => {
  const files = [30_000, 1_800_000].map((size) => new Uint8Array(size));
  const unsent = [...files];
  const serve = (url) => (url.startsWith("http://liar") ? refuses : { body: { blobs: [Buffer.from(unsent.shift()).toString("base64")] }, rate: 8000 });
  const { error } = await timed(t, serve, async () => {
    const gateways = new Gateways(["http://honest", "http://liar"]);
    for (const file of files) await gateways.blob("a file", sha256(file), "wrong key");
  });
  assert.ifError(error);
});

// Blanks cost a liar no bytes on the wire, since fetch unpacks gzip.
test("nor does it if the liar has made the link look fast", async (t) => {
  const file = new Uint8Array(1_800_000);
  const padded = { status: 404, body: { message: " ".repeat(4_000_000) }, rate: 5_000_000 };
  const serve = (url) => (url.startsWith("http://liar") ? padded : { body: { blobs: [Buffer.from(file).toString("base64")] }, rate: 8000 });
  const { error } = await timed(t, serve, () => new Gateways(["http://liar", "http://honest"]).blob("a file", sha256(file), "wrong key"));
  assert.ifError(error);
});

test("a gateway that trickles does not hold back the refusal of a file, on a link that has been seen to be fast", async (t) => {
  const file = new Uint8Array(900_000);
  const answers = [{ body: { blobs: [Buffer.from(file).toString("base64")] }, rate: 5_000_000 }, refuses];
  const { error, minutes } = await timed(t, (url) => (url.startsWith("http://liar") ? { rate: 2000 } : answers.shift()), async () => {
    const gateways = new Gateways(["http://honest", "http://liar"]);
    for (let i = 0; i < 2; i++) await gateways.blob("a file", sha256(file), "wrong key");
  });
  assert.match(error.message, /status 404/);
  assert.ok(minutes < 5, `it took ${minutes} minutes`);
});

/** Has the record of a cancelled poll fetched, and then a file. */
function recordAndFile(order, file) {
  const events = [{ requested: { spec: {} } }, { final: { failure: 6, batchesSigned: [] } }, { payment: {} }];
  const log = { events: () => events.map((event, i) => ({ ...event, job: 1n, index: BigInt(i) })) };
  const gateways = new Gateways(order);
  return gateways.record(log, 1n).then(() => gateways.blob("a file", sha256(file), "wrong key"));
}

const record = { job: { final: {} }, proof: { leaves: [{ data: Buffer.alloc(200_000).toString("base64") }] } };

test("a gateway that trickles does not hold back the refusal of the very first file", async (t) => {
  const liar = (url) => (url.endsWith("GetJob") ? { body: record, rate: 5000 } : { rate: 2000 });
  const honest = (url) => (url.endsWith("GetJob") ? { body: record, rate: 5_000_000 } : refuses);
  const serve = (url) => (url.startsWith("http://liar") ? liar : honest)(url);
  const { error, minutes } = await timed(t, serve, () => recordAndFile(["http://liar", "http://honest"], new Uint8Array(1)));
  assert.match(error.message, /status 404/);
  assert.ok(minutes < 7, `it took ${minutes} minutes`);
});

test("a liar that refuses the first file cannot make a slow link look fast with a padded record", async (t) => {
  const file = new Uint8Array(1_800_000);
  const padded = { job: { final: {} }, proof: { leaves: [{ data: Buffer.alloc(3_000_000).toString("base64") }] } };
  const liar = (url) => (url.endsWith("GetJob") ? { body: padded, rate: 5_000_000 } : refuses);
  const honest = (url) => ({ body: url.endsWith("GetJob") ? record : { blobs: [Buffer.from(file).toString("base64")] }, rate: 8000 });
  const serve = (url) => (url.startsWith("http://liar") ? liar : honest)(url);
  const { error } = await timed(t, serve, () => recordAndFile(["http://honest", "http://liar"], file));
  assert.ifError(error);
});
