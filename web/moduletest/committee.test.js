import assert from "node:assert/strict";
import { test } from "node:test";
import { encode } from "../module/log/encode.js";
import { decode } from "../module/log/wire.js";
import { Link } from "../module/net/gateways.js";
import { provesNoLarger } from "../module/organising/committee.js";

const gateways = ["http://liar.invalid", "http://honest.invalid"];
const identities = Array.from({ length: 30 }, (_, i) => i.toString(16).padStart(64, "0"));

/** Proofs go unchecked. leafOf gives what a gateway has of an operator. The honest one's first connection breaks. */
function isSmall(t, leafOf) {
  let calls = 0;
  t.mock.method(globalThis, "fetch", async (url, { body }) => {
    const isLiar = url.startsWith(gateways[0]);
    if (!isLiar && calls++ === 0) throw new TypeError("fetch failed");
    const leaf = (identity) => ({ identity, ...leafOf(isLiar, identities.indexOf(identity)) });
    return Response.json(url.endsWith("ListOperators") ? { operators: identities.map(leaf) } : { proof: { leaves: [leaf(JSON.parse(body).identity)] } });
  });
  const events = ({ leaves: [{ identity, away }] }) => [{ operator: decode("Operator", encode("Operator", { identity, away })) }];
  return provesNoLarger({ gateways, keys: new Map(gateways.map((url) => [url, url])), link: new Link(), evidence: { eras: { events } } }, 11);
}

test("a liar's old leaf does not bring an operator back", async (t) => {
  assert.equal(await isSmall(t, (isLiar, i) => (i === 0 && !isLiar ? { index: 99, away: true } : { index: i })), true);
});

test("nor send one away", async (t) => {
  assert.equal(await isSmall(t, (isLiar, i) => (isLiar ? { index: i, away: i < 9 } : { index: 99 + i })), false);
});
