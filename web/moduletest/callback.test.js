import assert from "node:assert/strict";
import test from "node:test";

import { Receiver } from "../module/callback.js";

test("a receiver can slow the calls, and stop them", async (t) => {
  const slowDown = (after) => new Response(null, { status: 429, headers: { "retry-after": after } });
  const answers = [slowDown("60"), slowDown("99999999999"), slowDown("soon"), new Response(null, { status: 410 })];
  const waits = [];
  t.mock.method(globalThis, "fetch", async () => answers.shift() ?? new Response());
  t.mock.method(globalThis, "setTimeout", (wake, ms) => {
    if (ms === 15_000) return; // the limit on one call
    waits.push(ms);
    queueMicrotask(wake);
  });
  const receiver = new Receiver({ url: "http://127.0.0.1", secret: "a".repeat(32) });
  await assert.rejects(receiver.tell({ network: "00", poll: 1, outcome: "Complete" }), /asks for no more calls/);
  assert.deepEqual(waits, [60_000, 24 * 3600_000, 8000]);
});
