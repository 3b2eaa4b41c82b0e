// Reading over a link that all gateways share, in simulated time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Link } from "../module/net/gateways.js";
import { read } from "../module/net/read.js";
import { readBest } from "../module/net/witnesses.js";
import { Gateways } from "../verifier/sources/gateways.js";
import { sha256 } from "../verifier/vendor/noble.js";

const tickMs = 100;
const kbit = 1000 / 8;
const [honest, refuses, trickles, drips] = [{}, { isRefusal: true }, { rate: 2000 }, { rate: 10 }];

/** Returns the seconds that ask(urls) takes, when each gateway's answer is a blob of some size and the link has so many bytes a second. */
async function timed(t, senders, size, rate, ask) {
  let [now, downloads, outcome] = [0, [], undefined];
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    const sender = senders[new URL(url).hostname.slice(1)];
    if (sender.isRefusal) return Response.json({ message: "NotFound: so I say", details: [{}] }, { status: 404 });
    const download = { sender, left: Buffer.from(JSON.stringify({ blobs: ["A".repeat(size)] })) };
    const body = new ReadableStream({ start: (stream) => void (download.stream = stream) });
    signal.addEventListener("abort", () => download.left.length > 0 && download.stream.error(new Error("hung up")));
    downloads.push(Object.assign(download, { signal }));
    return new Response(body);
  });
  ask(senders.map((_, i) => `http://g${i}`)).then(() => (outcome = { now }), (error) => (outcome = { error }));
  while (!outcome && now < 900_000) {
    await new Promise(setImmediate);
    downloads = downloads.filter(({ left, signal }) => left.length > 0 && !signal.aborted);
    downloads.forEach((download) => send(download, rate / downloads.length));
    now += tickMs;
    t.mock.timers.tick(tickMs);
  }
  assert.ifError(outcome?.error);
  return now / 1000;
}

function send(download, share) {
  const size = Math.ceil((Math.min(share, download.sender.rate ?? Infinity) * tickMs) / 1000);
  download.stream.enqueue(download.left.subarray(0, size));
  download.left = download.left.subarray(size);
  if (download.left.length === 0) download.stream.close();
}

const getBlobs = (call) => call("GetBlobs");
const readers = {
  "the module": (urls) => read(urls, new Link(), getBlobs),
  "the module's quote": (urls) => readBest({ gateways: urls, keys: new Map(), link: new Link() }, getBlobs, () => 0),
  "the second verifier": (urls, size) => new Gateways(urls).blob("a file", sha256(new Uint8Array((size / 4) * 3)), "wrong key"),
};

const eight = Array(8).fill(honest);
for (const [who, name, senders, size, rate, seconds] of [
  ["the module", "waits for a long answer", [honest], 600_000, 64 * kbit, 80],
  ["the module", "does not let eight gateways starve one another", eight, 40_000, 64 * kbit, 8],
  ["the module", "nor at 32 kbit/s", eight, 40_000, 32 * kbit, 20],
  ["the module", "gets past one that trickles", [trickles, honest], 400_000, 10_000 * kbit, 8],
  ["the module", "gets past one that drips", [drips, honest], 400_000, 10_000 * kbit, 8],
  ["the module", "does not take a quick no for a slow yes", [refuses, honest], 100_000, 64 * kbit, 15],
  ["the module's quote", "does not take a quick no for a slow yes", [refuses, honest], 100_000, 64 * kbit, 15],
  ["the second verifier", "waits for a long answer", [honest], 600_000, 64 * kbit, 80],
  ["the second verifier", "does so with eight gateways", eight, 600_000, 64 * kbit, 100],
  ["the second verifier", "gets past one that trickles", [trickles, honest], 400_000, 10_000 * kbit, 65],
]) {
  test(`${who} ${name}`, async (t) => {
    const took = await timed(t, senders, size, rate, (urls) => readers[who](urls, size));
    assert.ok(took <= seconds, `it took ${took} s`);
  });
}

for (const who of ["the module", "the module's quote"]) {
  for (const [does, liar, seconds] of [["drips", drips, 7], ["trickles", trickles, 125]]) {
    test(`${who} is not kept from a refusal by a gateway that ${does}`, async (t) => {
      const isRefused = (urls) => assert.rejects(readers[who](urls), { isLoneWord: true });
      const took = await timed(t, [refuses, liar], 8_000_000, 10_000 * kbit, isRefused);
      assert.ok(took <= seconds, `it took ${took} s`);
    });
  }
}

test("the second verifier gives up on a gateway that only drips", async (t) => {
  await assert.rejects(timed(t, [drips], 400_000, 10_000 * kbit, (urls) => readers["the second verifier"](urls, 400_000)), /could not be had/);
});
