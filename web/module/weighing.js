// Turns a plan's weights and quorum, as an organiser writes them, into a request's whole units.

import { sum } from "./crypto/question.js";
import { parseShare, unitsOf } from "./numbers.js";
import { withSpare } from "./organising/room.js";

/** @typedef {import("./organiser.js").Plan & {maxVoters: number, usedBreakdowns?: number[]}} Plan */

/**
 * The ledger does not know the roll's weight, so a share becomes a number here.
 * @param {Plan} plan
 * @param {number | false} rollWeight
 */
function quorumOf({ quorum = 0, weightDecimals = 0 }, rollWeight) {
  if (typeof quorum === "number") return unitsOf(quorum, weightDecimals);
  const { numerator, denominator } = parseShare(quorum);
  if (!rollWeight) throw new RangeError("a quorum that is a share of a weighted roll needs the whole roll, as voters");
  return Number((BigInt(rollWeight) * BigInt(numerator) + BigInt(denominator - 1)) / BigInt(denominator));
}

/**
 * Gives, by question, what its majority is measured against. A question that was copied from another poll has that poll's `base`, which is weighed anew.
 * @param {Plan} plan
 * @param {number | false} rollWeight
 */
function basesOf({ questions, present, weightDecimals = 0 }, rollWeight) {
  const bases = questions.map(({ kind, base, majorityOf = base?.of ?? "voting" }) => {
    if (majorityOf === "voting") return undefined;
    if (kind !== "motion" || !["present", "roll"].includes(majorityOf)) throw new TypeError('only the kind "motion" has a majorityOf, which is "voting", "present" or "roll"');
    if (majorityOf === "roll" && !rollWeight) throw new RangeError("a majority of a weighted roll needs the whole roll, as voters");
    if (majorityOf === "roll") return { of: "Roll", weight: rollWeight };
    const weight = unitsOf(present ?? 0, weightDecimals);
    if (!(weight > 0)) throw new RangeError("a majority of those present needs their number, or their weight, in present");
    if (rollWeight && weight > rollWeight) throw new RangeError(`those present are given as ${present}, and the whole roll has only ${rollWeight / 10 ** weightDecimals}`);
    return { of: "Present", weight };
  });
  if (present !== undefined && !bases.some((base) => base?.of === "Present")) throw new RangeError('it says who is present, but no motion has a majorityOf "present"');
  return bases;
}

/** Returns those fields of a JobSpec that are in units of weight, and its questions' bases if any has one. @param {Plan} plan */
export function weighingOf(plan) {
  const { voters, rollSize, maxVoters, weightDecimals = 0 } = plan;
  const one = 10 ** weightDecimals;
  const weights = voters?.length === Number(rollSize) && voters.map(({ weight = 1 }) => unitsOf(weight, weightDecimals));
  const usualCap = weights ? withSpare({ voters: weights.length, weight: sum(weights) }, Math.max(0, maxVoters - rollSize)).weight : one * maxVoters;
  const cap = plan.maxWeight === undefined ? usualCap : unitsOf(plan.maxWeight, weightDecimals);
  if (weights && sum(weights) > cap) throw new RangeError(`the voters weigh ${sum(weights) / one}, which is above maxWeight: whoever voted last would be turned away`);
  // A cap of 1 for each voter number is how a request says that it has no weights.
  const maxWeight = weights && sum(weights) > weights.length && cap === maxVoters ? cap + 1 : cap;
  const hasWeights = weightDecimals > 0 || maxWeight > maxVoters || voters?.some(({ weight = 1 }) => weight !== 1);
  const isRanked = plan.questions.some(({ kind }) => kind === "stv");
  if (isRanked && (hasWeights || plan.groups?.length || (plan.usedBreakdowns ?? plan.breakdowns)?.length)) throw new RangeError("a poll with a transferable vote counts every ballot once, and has no groups: turn them off");
  const rollWeight = weights ? sum(weights) : !hasWeights && rollSize;
  const bases = basesOf(plan, rollWeight);
  return {
    maxWeight,
    minWeight: unitsOf(plan.minWeight ?? 0, weightDecimals),
    quorum: quorumOf(plan, rollWeight),
    ...(bases.some(Boolean) && { bases }),
    ...(isRanked && { unweighted: true }),
  };
}
