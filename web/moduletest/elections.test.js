import assert from "node:assert/strict";
import { test } from "node:test";
import { detailsFor, requestedQuestion } from "../module/asking.js";
import { decide } from "../module/count/decide.js";
import { blobFrom } from "../module/net/blobs.js";
import { q } from "../module/prover/field.js";
import { numbersWithSums } from "../module/tally/roots.js";
import { weighingOf } from "../module/weighing.js";
import { rankingsOf } from "../verifier/crypto/v3/rankings.js";

const question = { options: 14, min: 0, max: 13 };
const numberOf = (ranking) => ranking.reduceRight((rest, option) => rest * 15 + option + 1, 0);

function sumsOf(numbers) {
  let powers = numbers.map(() => 1n);
  return numbers.map(() => Number((powers = powers.map((power, i) => (power * BigInt(numbers[i])) % BigInt(q))).reduce((a, b) => a + b) % BigInt(q)));
}

test("both find rankings from their sums, with repeats and blanks, and refuse false sums", () => {
  for (const size of [1, 2, 99, 199]) {
    const rankings = Array.from({ length: size }, (_, i) => Array.from({ length: (i * 13) % 14 }, (_, place) => ((i % 9) + 3 * place) % 14)).sort((a, b) => numberOf(a) - numberOf(b));
    const sums = sumsOf(rankings.map(numberOf));
    assert.deepEqual(numbersWithSums(sums), rankings.map(numberOf));
    assert.deepEqual(rankingsOf(question, sums), rankings);
  }
  const wrong = sumsOf([1, 2, 3, 4, 5, 6, 7, 8]).with(7, 12345);
  assert.throws(() => numbersWithSums(wrong), /not the sums/);
  assert.throws(() => rankingsOf(question, wrong), /not those of/);
  for (const illegal of [[2, 2], [-1, 3]]) assert.throws(() => rankingsOf(question, sumsOf([numberOf(illegal)])), /allows/);
});

test("a tie too large to follow decides nothing", () => {
  const options = Array.from({ length: 20 }, (_, i) => `${i}`);
  const { winners, tied, too_many_ties } = decide({ kind: "stv", options, seats: 3 }, { rankings: options.map((_, i) => [i]) }, { stands: true });
  assert.deepEqual([winners, tied, too_many_ties], [[], options, true]);
});

test("a file that the log does not name is a false answer", async () => {
  const { attachment, fields } = detailsFor([{ options: [{ text: "A", description: "True" }] }]);
  await blobFrom(async () => ({ blobs: [attachment] }), fields.detailsHash);
  for (const answer of [{}, { blobs: ["AAAA"] }]) await assert.rejects(blobFrom(async () => answer, fields.detailsHash), { reason: "FalseAnswer" });
});

test("a share of the roll becomes a number, rounded up", () => {
  const plan = { questions: [], rollSize: 2, maxVoters: 3, quorum: "2/3" };
  assert.equal(weighingOf(plan).quorum, 2);
  assert.deepEqual(weighingOf({ ...plan, weightDecimals: 2, voters: [{ weight: 0.29 }, { weight: 4.35 }] }), { maxWeight: 696, minWeight: 0, quorum: 310 });
});

test("a plan that would lose something is refused", () => {
  const plan = { questions: [{ kind: "stv" }], rollSize: 1, maxVoters: 9 };
  for (const more of [{ groups: ["a"] }, { maxWeight: 10 }, { voters: [{ weight: 2 }] }]) assert.throws(() => weighingOf({ ...plan, ...more }), /transferable/);
  assert.throws(() => weighingOf({ ...plan, questions: [], voters: [{ weight: 1.5 }] }), /weightDecimals/);
  assert.throws(() => weighingOf({ ...plan, questions: [], maxWeight: 50, quorum: "50%" }), /whole roll/);
  assert.throws(() => requestedQuestion({ options: [{ text: "A", cost: 1 }, "B"] }), /every option/);
  assert.throws(() => requestedQuestion({ options: [{ text: "A", price: 1 }] }), /price/);
  assert.throws(() => requestedQuestion({ options: ["A", "A"], seats: 1 }), /the same/);
  assert.throws(() => requestedQuestion({ options: ["A"], categories: { Parks: { max: 1 } } }), /Parks/);
  assert.throws(() => requestedQuestion({ kind: "motion", majority: "3/2" }), /share/);
  assert.throws(() => detailsFor([{ options: [{ text: "A", link: "example.org" }] }]), /web address/);
});
