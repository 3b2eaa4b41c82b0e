import assert from "node:assert/strict";
import test from "node:test";
import { Gateways } from "../verifier/sources/gateways.js";
import { sha256 } from "../verifier/vendor/noble.js";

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
