// A browser's six connections to a site, while the ledger is out.

import assert from "node:assert/strict";
import { test } from "node:test";
import { call, Link, sendBallot } from "../module/net/gateways.js";

const gateway = "http://gateway.test";

/**
 * Stands in for a browser, and for a gateway that answers no look-up and holds every stub. It returns the paths that got through.
 * @param {import("node:test").TestContext} t
 */
function inAnOutage(t) {
  const [reached, connections] = [/** @type {string[]} */ ([]), new Set()];
  Object.assign(globalThis, { document: {} });
  t.after(() => Reflect.deleteProperty(globalThis, "document"));
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  t.mock.method(globalThis, "fetch", (/** @type {string} */ url, /** @type {{signal: AbortSignal}} */ { signal }) => new Promise((resolve, reject) => {
    if (signal.aborted) return reject(signal.reason);
    signal.addEventListener("abort", () => {
      connections.delete(resolve);
      reject(signal.reason);
    });
    if (connections.size === 6) return;
    connections.add(resolve);
    reached.push(new URL(url).pathname);
    const body = new ReadableStream({ start: (stream) => signal.addEventListener("abort", () => stream.error(signal.reason)) });
    if (url.includes("/stub")) resolve(new Response(body, { status: 202 }));
  }));
  return reached;
}

/** @type {(t: import("node:test").TestContext, ms: number) => Promise<void>} */
async function pass(t, ms) {
  for (let passed = 0; passed < ms; passed += 100) {
    await new Promise(setImmediate);
    t.mock.timers.tick(100);
  }
}

/** @type {(link: Link, signal: AbortSignal, tickets?: string[]) => Promise<unknown>} */
const sendStub = (link, signal, tickets = []) => sendBallot(gateway, new Uint8Array(1), { isStub: true, tickets, link, signal, onHeld() {}, onLate() {}, onRenewed() {} }).catch(() => {});

test("every ballot's first stub passes the look-ups and the ballots that are held", async (t) => {
  const [reached, link, done] = [inAnOutage(t), new Link(), new AbortController()];
  link.connections.keep();
  for (let job = 0; job < 10; job++) call(gateway, "GetReceipt", { job }, { link, signal: done.signal }).catch(() => {});
  for (let ballot = 0; ballot < 15; ballot++) sendStub(link, done.signal);
  await pass(t, 2000);
  done.abort();
  assert.equal(reached.filter((path) => path === "/stub").length, 15);
});

test("a ballot that has a ticket takes nobody's place", async (t) => {
  const [reached, link, first, done] = [inAnOutage(t), new Link(), new AbortController(), new AbortController()];
  link.connections.keep();
  for (const { signal } of [first, done, done, done, done, done, done]) sendStub(link, signal, ["ticket"]);
  await pass(t, 2000);
  assert.equal(reached.length, 6);
  first.abort();
  await pass(t, 100);
  done.abort();
  assert.equal(reached.length, 7);
});
