import assert from "node:assert/strict";
import { test } from "node:test";
import { inContest } from "../module/organising/contests.js";
import { detailsFor } from "../module/organising/details.js";
import { toHex } from "../module/bytes.js";
import { getPublicKey } from "../module/crypto/signature.js";
import { issuerOf } from "../module/organising/issuer.js";
import { RollBook } from "../module/organising/rollbook.js";
import { StandingRoll } from "../module/organising/standing.js";
import { Refusal } from "../module/refusal.js";
import { fetchToOpen } from "../module/tally/open.js";
import { weighingOf } from "../module/weighing.js";

const secret = new Uint8Array(32).fill(7);
const listOf = (size, weight) => Array.from({ length: size }, (_, place) => ({ weight: place < 5 ? weight : 1 }));

/** A roll whose ledger takes every change and makes none, and whose polls have no ballots. */
function rollOf(known, openPolls) {
  const book = Object.defineProperty(new RollBook(undefined, 1, secret), "known", { value: { revision: 0, raisedAt: known.generations, ...known } });
  Object.assign(book, { change: async (plan) => (await plan(book.known), book.known), following: (write) => write(book.known) });
  const writer = { readTwo: async () => [] };
  return new StandingRoll({ registrar: secret, networkId: toHex(secret), sites: () => ["https://a.example"], book, writer, openPolls, sign: async () => "" });
}

test("the weights that a plan lists are issued, whatever its maxWeight", () => {
  const issue = (maxWeight, voters) => {
    const plan = { questions: [], rollSize: 100, maxVoters: 110, maxWeight, voters };
    const spec = { ...plan, ...weighingOf(plan), version: 3, registrar: toHex(getPublicKey(secret)) };
    const desk = { secret, sites: () => ["https://a.example"], writer: { network: { evidence: { id: toHex(secret) } } } };
    return issuerOf(desk, { id: 1, requested: { spec } }).issue(0, { weight: 2 });
  };
  for (const maxWeight of [105, 110, 111, undefined]) assert.match(issue(maxWeight, listOf(100, 2)).pass, /^qg3/);
  for (const maxWeight of [100, 110, undefined]) assert.throws(() => issue(maxWeight), /withVoters/);
  assert.throws(() => issue(104, listOf(100, 2)), /turned away/);
});

test("no new weight is admitted that an open poll would not count in full", async () => {
  const replaced = new Map();
  const known = { id: 1, size: 15, firstSize: 15, generations: replaced, raisedAt: replaced, breakdowns: [] };
  const rollWith = (spec) => rollOf(known, async () => [{ id: 2, closesMs: Infinity, spec }]);
  for (let place = 0; place < 5; place++) replaced.set(rollWith().numberOf(place), 1);
  const enlarge = (spec) => rollWith({ maxVoters: 35, ...spec }).enlarge({ voters: listOf(15, 200), votesMayShow: true });
  await assert.rejects(enlarge({ maxWeight: 35, unweighted: true }), /as 1/);
  await assert.rejects(enlarge({ maxWeight: 1009 }), /no room/);
  await enlarge({ maxWeight: 1010 });
});

test("a second unsettled change does not hide the first", async () => {
  const book = Object.defineProperty(new RollBook(undefined, 1, secret), "known", { value: { revision: 0 } });
  const ends = (serial, error) => assert.rejects(book.settling({ generations: [{ serial, generation: 1 }] }, Promise.reject(error)));
  for (const serial of [0, 1, 2]) await ends(serial, Object.assign(new Refusal("Unavailable", "no answer"), { request: "{}" }));
  await ends(2, new Refusal("Expired", "never made"));
  assert.deepEqual([0, 1, 2].map((serial) => book.isInDoubt(serial)), [true, true, false]);
});

test("null is no description", () => {
  for (const kind of ["pick", "ranking"]) assert.equal(detailsFor({ questions: [{ kind, options: [{ text: "A", description: null, link: null, category: null }] }] }), undefined);
});

test("no link is heavier than an open poll was told of", async () => {
  const known = { id: 1, size: 15, firstSize: 15, generations: new Map(), breakdowns: [] };
  const closesMs = Date.now() + 3_600_000;
  const open = [{ id: 2, closesMs, spec: { maxVoters: 35, maxWeight: 700, closesMs } }];
  const roll = rollOf(known, async () => open);
  const voters = listOf(15, 100);
  await roll.signPoll({ voters, closesMs });
  await roll.replace(9);
  roll.issue(9);
  voters[9].weight = 100;
  assert.throws(() => roll.issue(9, voters[9]), /enlarge/);
  await roll.enlarge({ voters, votesMayShow: true });
  roll.issue(9, voters[9]);
  await assert.rejects(roll.enlarge({ voters: voters.toReversed(), votesMayShow: true }), /no room/);
  await roll.signPoll({ voters: voters.toReversed(), closesMs });
  await assert.rejects(roll.enlarge({ voters: voters.toReversed(), votesMayShow: true }), /no room/);
  assert.throws(() => roll.issue(9, { weight: 900 }), /enlarge/);
  open.pop();
  await roll.replace(9);
  roll.issue(9, { weight: 900 });
});

test("a wide poll's shares are asked for with its number, and its total without", async () => {
  const asked = [];
  const spec = { version: 3, threshold: 2, maxVoters: 10, maxWeight: 10, usedBreakdowns: [], questions: [{ options: ["a", "b"], min: 1, max: 1 }] };
  const record = { id: 7, requested: { spec }, closed: { totalHash: "total" }, final: { shares: [{ member: 1, proofHash: "share" }], turnout: { ballots: 1 } } };
  const call = (_, request) => Promise.reject(new Refusal("Unavailable", `${asked.push(request)}`));
  await assert.rejects(fetchToOpen(record, "toy", call), { reason: "Unavailable" });
  assert.equal(JSON.stringify(asked), `[{"hashes":["total"]},{"hashes":["share"],"job":7}]`);
});

test("a timeout in a contest is still the caller's own", async () => {
  const timeout = new DOMException("too slow", "TimeoutError");
  await assert.rejects(inContest("President", () => Promise.reject(timeout)), (error) => error === timeout);
});
