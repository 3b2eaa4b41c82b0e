import assert from "node:assert/strict";
import { test } from "node:test";
import { requestedQuestion } from "../module/asking.js";
import { detailsFor } from "../module/organising/details.js";
import { decide } from "../module/count/decide.js";
import { blobFrom } from "../module/net/blobs.js";
import { q } from "../module/prover/field.js";
import { questionsOf } from "../module/records.js";
import { numbersWithSums } from "../module/tally/roots.js";
import { weighingOf } from "../module/weighing.js";
import { marginsOf } from "../pages/explorer/margin.js";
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

test("a tie too large to follow decides nothing", async () => {
  const options = Array.from({ length: 20 }, (_, i) => `${i}`);
  const { winners, tied, too_many_ties } = await decide({ kind: "stv", options, seats: 3 }, { rankings: options.map((_, i) => [i]) }, { stands: true });
  assert.deepEqual([winners, tied, too_many_ties], [[], options, true]);
});

test("a signal stops a long count", async () => {
  const rankings = [[36, 4, 16], [31, 28], [41, 24, 13, 6, 31, 1, 42, 27], [28], [14, 37, 6, 20, 1], [1],
    [0, 24, 13, 27, 1, 33, 14, 28, 31], [14, 22, 43, 41, 29, 18, 1, 26, 35], [11, 40], [7, 21, 32, 27, 42]];
  const question = { kind: "stv", rule: "meek", options: Array.from({ length: 44 }, (_, i) => `${i}`), seats: 36 };
  await assert.rejects(async () => decide(question, { rankings }, { stands: true, signal: AbortSignal.timeout(1) }), { name: "TimeoutError" });
});

test("a file that the log does not name is a false answer", async () => {
  const { attachment, fields } = detailsFor({ questions: [{ options: [{ text: "A", description: "True" }] }] });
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
  assert.throws(() => detailsFor({ questions: [{ options: [{ text: "A", link: "example.org" }] }] }), /web address/);
});

const funded = (funds, costs, totals) => decide(questionsOf({ questions: [{ options: costs.map((_, i) => `${i}`), funds, costs }] })[0], { totals }, { stands: true });

test("costs above 2^53 are exact", async () => {
  const { winners, spent } = await funded("1000000000000000000", ["666666666666666700", "333333333333333300", "100000000000000000"], [3, 2, 1]);
  assert.deepEqual([winners, spent], [["0", "1"], "1000000000000000000"]);
  assert.throws(() => requestedQuestion({ options: [{ text: "A", cost: 1 }], funds: 1e18 }), /string of digits/);
});

test("what cannot be funded is never tied", async () => {
  const { tied, too_many_ties } = await funded("100000", ["90000", "80000", ...Array(18).fill("1111")], [2, 1, ...Array(18).fill(0)]);
  assert.deepEqual([tied.length, too_many_ties], [18, true]);
});

test("a motion's margin is the least weight that turns it", async () => {
  for (const majority of [undefined, "1/3", "2/3", "60%", "1/1"]) {
    for (let n = 0; n < 6 * 6 * 3; n++) {
      const [ayes, noes, quorum] = [n % 6, Math.floor(n / 6) % 6, 5 * Math.floor(n / 36)];
      const carries = async (...totals) => (await decide({ kind: "motion", majority }, { totals }, { stands: totals[0] + totals[1] >= quorum })).carried;
      const carried = await carries(ayes, noes);
      const withMore = await Promise.all([...Array(40).keys()].map((more) => (carried ? carries(ayes, noes + more) : carries(ayes + more, noes))));
      const least = [...withMore.keys()].find((more) => withMore[more] !== carried);
      const question = { kind: "motion", carried, majority, options: [{ total: ayes / 10 }, { total: noes / 10 }] };
      const said = marginsOf({ questions: [question], quorum: quorum / 10, weight: (ayes + noes) / 10, weight_decimals: 1 }).find(({ what }) => what.endsWith("turn"));
      assert.equal(said?.figure, least && String(least / 10), `${ayes} to ${noes} at ${majority}, of ${quorum}`);
    }
  }
});
