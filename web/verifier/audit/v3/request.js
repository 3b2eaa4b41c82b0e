// "The request" in docs/formats-3.md.
import { need } from "../../bytes.js";
import { chain } from "../../crypto/chain.js";
import { readOperatorKey } from "../../crypto/v3/committee.js";
import { admit } from "../../crypto/v3/job.js";
import { enums } from "../../log/schema.js";
import { blame } from "../report.js";
import { checkContest } from "./contest.js";
import { isPick } from "./details.js";

/** @import { Question, Request } from "../../crypto/v3/job.js" */
/** @import { Message } from "../../log/types.js" */
/** @import { Poll } from "../poll.js" */

/** @param {Message<"JobSpec">} spec */
export const closeRange = (spec) => ({ earliest: spec.earliestCloseMs || spec.closesMs, latest: spec.latestCloseMs || spec.closesMs });

/** @param {Poll} poll */
export const rollId = ({ spec, record }) => spec.roll || record.id;

/**
 * Admits a poll's request, or throws.
 * @param {Pick<Request, "profile" | "n" | "t" | "maxBallots" | "maxWeight" | "questions">} common what a request of any version has
 * @param {Poll} poll
 */
export function admitRequest(common, poll) {
  const { spec } = poll;
  need(spec.version <= 4, `it is of version ${spec.version}, which this verifier does not know`);
  need(spec.version === (spec.electorate || spec.paper || spec.questions.some(({ base }) => base) ? 4 : 3), "it names the wrong version for what it asks");
  const { groupMinimum, cellMinimum, minBallots, minWeight, unweighted, changes } = spec;
  const parameters = admit({
    ...{ ...common, groupMinimum, cellMinimum, minBallots, minWeight, unweighted, changes },
    roll: rollId(poll),
    breakdowns: spec.breakdowns.map(({ groups }) => groups.length),
    uses: spec.usedBreakdowns,
    lockKey: spec.lockKey.length > 0 ? chain("operator-key", spec.lockKey).digest : new Uint8Array(32),
    questions: spec.questions.map((question, i) => shapeOf(question, common.questions[i].options)),
  });
  if (spec.lockKey.length > 0) blame("broken rule", "the lock key", () => readOperatorKey(parameters, spec.lockKey));
  checkLimits(spec);
  checkContest(spec);
  need(!spec.paper || spec.questions.every(isPick), "it cannot take paper");
  spec.questions.forEach((question) => checkDecision(question, spec.maxWeight));
  return parameters;
}

/** @type {(question: Message<"Question">, options: number) => Question} */
function shapeOf(question, options) {
  const capped = [question, ...question.categories].some(({ maxCost }) => maxCost > 0n);
  return {
    ...question,
    options,
    kind: enums.Kind[question.kind] === "MOTION" ? 0 : question.kind,
    costs: capped ? question.costs.map(Number) : [],
    maxCost: Number(question.maxCost),
    categories: question.categories.map((category) => ({ ...category, maxCost: Number(category.maxCost) })),
  };
}

/** @param {Message<"JobSpec">} spec */
function checkLimits(spec) {
  const { earliest, latest } = closeRange(spec);
  need(spec.groups.length === 0, "it has groups, and not breakdowns");
  if (spec.roll) need(!spec.rollSize && !spec.rollBeginsEmpty && spec.listDigest.length === 0, "it names one roll, and describes another");
  else need(!spec.rollRevision && !(spec.rollBeginsEmpty && spec.rollSize) && [0, 32].includes(spec.listDigest.length), "it misdescribes its roll");
  need(spec.opensMs < earliest && earliest <= spec.closesMs && spec.closesMs <= latest, "its opening and its closes are out of order");
  need(spec.detailsHash.length === (spec.detailsSize > 0 ? 32 : 0) && spec.detailsSize <= 2 ** 20, "it misdescribes its details");
  need(spec.weightDecimals <= 6 && spec.quorum <= spec.maxWeight, "its decimals or its quorum are out of range");
  need(!spec.drawWindowMs || (spec.drawWindowMs >= 100 && spec.drawWindowMs <= 90 * 24 * 3600 * 1000), "its draw window is out of range");
}

/** @type {(question: Message<"Question">, maxWeight: bigint) => void} */
function checkDecision({ kind, options, min, max, optional, costs, categories, majority, base, rule, seats, funds }, maxWeight) {
  /** @param {string[]} kinds */
  const isOf = (...kinds) => kinds.includes(kind === 0 ? "PICK" : enums.Kind[kind]);
  need(!isOf("MOTION") || (options.length === 3 && min === 1 && max === 1 && !optional && costs.length + categories.length === 0), "a motion is malformed");
  need(!majority || (isOf("MOTION") && majority.numerator >= 1 && majority.numerator <= majority.denominator), "a question cannot have its majority");
  need(!base || (isOf("MOTION") && base.of > 0 && base.of < enums.Of.length && base.weight > 0 && base.weight <= maxWeight), "a question cannot have its base");
  need(!rule || (isOf("STV") && rule < enums.Rule.length), "a question cannot have its counting rule");
  need(!seats || (isOf("PICK", "RANKING", "BORDA", "STV") && seats <= options.length), "a question cannot fill its seats");
  need(costs.length === 0 || costs.length === options.length, "a question has costs for only some options");
  need(!funds || (isOf("PICK", "BUDGET", "BORDA") && costs.length > 0 && !seats), "a question cannot have funds");
}
