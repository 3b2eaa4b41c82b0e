// "The job" and "Admission" in docs/cryptography-3-ballots.md, whose letters this keeps.
import { Invalid, need } from "../../bytes.js";
import { chain3 } from "../chain.js";
import { bigQ } from "../field.js";
import { layout, profileOf, smudging, widerLayouts } from "../job.js";
import { ruleOf } from "../questions.js";
import { committeeOf } from "./committee.js";
import { checkPolicy, groupsOf } from "./plan.js";

/** @typedef {import("./picks.js").Pick & {kind: number, optional: boolean, variance: boolean, ties: boolean, points: number[]}} Question */

/**
 * @typedef {object} Terms
 * @property {string} profile
 * @property {number} n
 * @property {number} t
 * @property {number} maxBallots
 * @property {bigint} maxWeight
 * @property {bigint} roll
 * @property {number} minBallots
 * @property {bigint} minWeight
 * @property {boolean} unweighted
 * @property {number} changes
 * @property {Uint8Array} lockKey its digest, or 32 zeros
 * @property {Question[]} questions
 */

/** @typedef {Terms & Omit<import("./plan.js").Policy, "ranked">} Request */
/** @typedef {ReturnType<typeof newJob>} Job */

const largestPrecinct = 199;

/**
 * Admits a request, or throws. `block` is κ. The limit on a dealing's size is left out: no result depends on it.
 * @param {Request} request
 */
export function admit(request) {
  const { maxBallots: B, maxWeight, unweighted, uses } = request;
  const { N } = profileOf(request);
  const rule = ruleOf(request.questions, 3);
  const ranked = Boolean(rule.ranking);
  const policy = { ...request, ranked };
  checkPolicy(policy);
  need(B <= 2 ** 24 && request.changes <= 255, "the poll has too many voters or changes");
  need(unweighted ? maxWeight === BigInt(B) : !ranked, "the poll's weights do not fit it");

  const powers = ranked ? 3 * Math.ceil(Math.min(B, largestPrecinct) / 3) : 0;
  const rankedSlots = ranked ? 3 * B : 0;
  const powersLeave = smudging(request, layout(bigQ - 1n, 3).room, largestPrecinct);
  for (const { layouts, block, beta: countersLeave } of widerLayouts(request, rule)) {
    const k = block + 3 * powers;
    const K = block * (1 + groupsOf(policy).length) + rankedSlots;
    need(k <= N && K <= 131072 && rule.fits(2 * N + 8 * k + (ranked ? powers + 1 : 0)), "the poll does not fit a ballot");
    const beta = ranked && powersLeave < countersLeave ? powersLeave : countersLeave;
    const lambda = BigInt(block && Math.max(block, 16) * (1 + uses.length)) * BigInt(B) ** 2n + BigInt(rankedSlots * largestPrecinct ** 2);
    if (beta * beta >= BigInt(4096 * N) * lambda) return { ...policy, N, k, K, beta, rule, block, layouts, powers, wide: K > 2048 };
    if (beta < countersLeave) break;
  }
  throw new Invalid("the poll has too many ranked ballots");
}

/**
 * Adds to admitted parameters what the draw fixes.
 * @param {ReturnType<typeof admit>} parameters
 * @param {{network: Uint8Array, id: Uint8Array, members: {identity: Uint8Array, keyDigest: Uint8Array}[]}} draw
 */
export function newJob(parameters, { network, id, members }) {
  const { profile, n, t, maxBallots, maxWeight, roll, breakdowns, uses, groupMinimum, cellMinimum } = parameters;
  const { minBallots, minWeight, unweighted, changes, lockKey, questions } = parameters;
  /** @param {number[]} numbers */
  const listed = (numbers) => [numbers.length, ...numbers];
  const job = chain3("job", 3, network, profile, id, n, t, maxBallots, maxWeight);
  job.absorb(roll, ...listed(breakdowns), ...listed(uses), groupMinimum, cellMinimum, minBallots, minWeight, unweighted, changes, lockKey, questions.length);
  for (const { kind, options, min, max, optional, variance, ties, points, costs, maxCost, categories } of questions) {
    job.absorb(kind, options, min, max, optional, variance, ties, ...listed(points), ...listed(costs), maxCost, categories.length);
    for (const category of categories) job.absorb(...listed(category.options), category.min, category.max, category.maxCost);
  }
  for (const { identity, keyDigest } of members) job.absorb(identity, keyDigest);
  return { ...parameters, ...committeeOf({ ...parameters, network, digest: job.digest, locked: lockKey.some(Boolean) }) };
}
