// Adds paper ballots to an election that has ended: "Paper" in docs/formats-3.md. organiser.d.ts documents it.

import { concat, fromBase64, fromHex, toBase64, utf8 } from "../bytes.js";
import { isSignedBy, sign } from "../crypto/signature.js";
import { encode } from "../log/encode.js";
import { checkRow } from "../log/rows.js";
import { unitsOf } from "../numbers.js";
import { meetsLimits, questionsOf, rollSizeOf } from "../records.js";
import { checked, Refusal } from "../refusal.js";
import { resultOf } from "../result.js";
import { strike } from "./sender.js";

/** @import { Result, Retrying } from "../quorumglass.js" */
/** @import { Writer } from "./writer.js" */
/**
 * @typedef {any} Job a poll's proved record
 * @typedef {{serial?: number, cell?: number, weight?: string}} Voter
 * @typedef {{job: string, digest: string, ballots?: number, weight?: string, questions: {options: string[], blank?: string}[], atClose?: Voter[]}} Part
 * @typedef {{struckOff?: Voter[], contests: Part[], signature?: string}} Paper in the shape of the API's JSON
 * @typedef {{contests: Job[], online: Set<number>}} Ended has the contests that take paper, and who voted online in any
 */

/** @param {(number | string | undefined)[]} list */
const sum = (list) => list.reduce((/** @type {bigint} */ total, n) => total + BigInt(n ?? 0), 0n);

/** Every row is proved, so none is left out once there are as many voters as ballots. @type {(writer: Writer, job: Job, options?: Retrying) => Promise<Set<number>>} */
function votersOf(writer, job, options) {
  return writer.read(async (call) => {
    const [voters, ballots] = [new Set(), job.final.turnout?.ballots ?? 0];
    for (let fromLeaf = 0; voters.size < ballots; ) {
      const { rows = [], proof, next = 0 } = await call("ListRows", { job: job.id, fromLeaf });
      checked(() => {
        const events = new Map((rows.length > 0 ? writer.network.evidence.eras.events(proof) : []).map((/** @type {any} */ event) => [event.index, event]));
        for (const one of rows) {
          checkRow(events.get(BigInt(one.leaf ?? 0)), one);
          if (Number(one.row.job) !== Number(job.id) || Number(one.leaf ?? 0) < fromLeaf) throw new Error(`a row is not of poll ${job.id}, or of this page`);
          voters.add(Number(one.row.serial ?? 0));
        }
      });
      const mayGoOn = rows.length > 0 && Number(next) > Number(rows.at(-1).leaf ?? 0);
      if (voters.size < ballots && !mayGoOn) throw new Refusal("Unavailable", `it does not list all the voters of poll ${job.id}`);
      fromLeaf = Number(next);
    }
    return voters;
  }, options);
}

/** Refuses an election that is not ready for paper. @type {(writer: Writer, records: (Job | undefined)[], options?: Retrying) => Promise<Ended>} */
export async function endedOf(writer, records, options) {
  const launched = records.filter(Boolean);
  const [underWay, contests] = [launched.find(({ final }) => !final), launched.filter(({ final }) => !final?.failure)];
  if (!launched.some(({ requested }) => requested.spec.paper)) throw new Refusal("NotAllowed", "the election was not launched to take paper");
  if (underWay) throw new Refusal("TooEarly", `"${underWay.requested.spec.title}" has not ended, so it is not known yet who voted online`);
  if (contests.length === 0) throw new Refusal("NotAllowed", "no contest has a result to which paper could be added");
  const online = new Set();
  for (const job of launched) for (const serial of await votersOf(writer, job, options)) online.add(serial);
  return { contests: contests.sort((a, b) => a.id - b.id), online };
}

/** A long list is encoded in parts, since a call takes only so many arguments. @param {Paper} paper */
function messageOf({ struckOff = [], contests }) {
  const part = 1000;
  const voters = Array.from({ length: Math.ceil(struckOff.length / part) }, (_, i) => encode("Paper", { struckOff: struckOff.slice(i * part, (i + 1) * part) }));
  return concat(utf8("quorumglass/v3/paper\n"), ...voters, encode("Paper", { contests }));
}

/** Those who were members at a contest's close, as they were then. @type {(struckOff: Voter[], part: Part) => Voter[]} */
function membersAtClose(struckOff, { atClose = [] }) {
  const otherwise = new Map(atClose.map((voter) => [voter.serial ?? 0, voter]));
  return struckOff.map((voter) => otherwise.get(voter.serial ?? 0) ?? voter).filter(({ weight }) => Number(weight) > 0);
}

/** @param {Voter[]} voters */
const areInOrder = (voters) => voters.every(({ serial = 0 }, i) => i === 0 || serial > (voters[i - 1].serial ?? 0));

/** The rising weights of those whom a poll admits. @type {(job: Job, struckOff: Voter[]) => number[]} */
function weightsIn({ requested: { spec } }, struckOff) {
  return struckOff.filter(({ cell = 0 }) => meetsLimits(spec.electorate?.limits, spec.breakdowns, cell))
    .map(({ weight }) => (spec.unweighted ? 1 : Math.min(Number(weight), Number(spec.maxWeight)))).sort((a, b) => a - b);
}

/** Says what is wrong with a poll's part, if anything. @type {(job: Job, part: Part, struckOff: Voter[]) => string | undefined} */
function faultOf(job, part, struckOff) {
  const [{ ballots = 0, weight = "0", questions: totals, atClose = [] }, members] = [part, membersAtClose(struckOff, part)];
  const [weights, questions, cast] = [weightsIn(job, members), questionsOf(job.requested.spec), BigInt(weight)];
  const cells = (job.requested.spec.breakdowns ?? []).reduce((/** @type {number} */ cells, /** @type {{groups: string[]}} */ { groups }) => cells * groups.length, 1);
  const struck = new Set(struckOff.map(({ serial = 0 }) => serial));
  if (!areInOrder(atClose) || atClose.some(({ serial = 0 }) => !struck.has(serial))) return "it has a voter twice, out of order, or not struck off";
  if (struckOff.some(({ weight }) => !(Number(weight) > 0)) || members.some(({ serial = 0, cell = 0 }) => serial >= job.final.roll.size || cell >= cells)) return "one who is struck off is not on the roll";
  if (weights.length > rollSizeOf(job) - job.final.turnout.ballots) return "more are struck off than it has voters left";
  if (ballots > weights.length) return `it has ${ballots} papers, and only ${weights.length} of its voters are struck off`;
  const [least, most] = [sum(weights.slice(0, ballots)), sum(weights.slice(weights.length - ballots))];
  if (cast < least || cast > most || cast > BigInt(job.requested.spec.maxWeight)) return `${ballots} papers cannot weigh ${weight}`;
  if (totals?.length !== questions.length) return "it needs totals for each question";
  const wrong = questions.findIndex((/** @type {any} */ question, /** @type {number} */ i) => {
    const { options, min, max } = question;
    const [answered, picks] = [cast - BigInt(totals[i].blank ?? 0), sum(totals[i].options)];
    return totals[i].options.length !== options.length || (answered < cast && !mayBeBlank(question)) || totals[i].options.some((total) => BigInt(total) > answered)
      || picks < answered * BigInt(min || 1) || picks > answered * BigInt(max);
  });
  return wrong < 0 ? undefined : `papers of weight ${weight} cannot give these totals for question ${wrong + 1}`;
}

/** Does what an audit of each contest would. @type {(paper: Paper, ended: Ended) => void} */
export function checkPaper(paper, { contests, online }) {
  const [{ struckOff = [] }, message] = [paper, messageOf(paper)];
  const both = struckOff.find(({ serial = 0 }) => online.has(serial));
  if (!isSignedBy(fromHex(contests[0].requested.spec.registrar), message, fromBase64(paper.signature))) throw new Refusal("BadSignature", "the election's registrar did not sign this return of paper ballots");
  if (both) throw new Refusal("AlreadyVoted", `voter number ${both.serial ?? 0} is struck off, and voted online`);
  if (!areInOrder(struckOff)) throw new Refusal("InvalidJob", "the return has a voter twice, or out of order");
  const isOf = (/** @type {Job} */ { id, requested }, /** @type {number} */ i) => requested.spec.paper && Number(paper.contests[i].job) === Number(id) && paper.contests[i].digest === requested.digest;
  if (paper.contests.length !== contests.length || !contests.every(isOf)) throw new Refusal("NotFound", "the return is not of just those contests of this election that have a result");
  for (const [i, job] of contests.entries()) {
    const fault = faultOf(job, paper.contests[i], struckOff);
    if (fault) throw new Refusal("InvalidJob", `"${job.requested.spec.title}": ${fault}`);
  }
}

/**
 * Returns the text of a return that checkPaper passes.
 * @type {(registrar: Uint8Array, senders: import("./sender.js").Sender[], counts: Record<number, import("../organiser.js").PaperCount>, ended: Ended) => string}
 */
export function signPaper(registrar, senders, counts, ended) {
  const { struckOff, atClose } = strike(senders, ended.contests);
  const whole = (/** @type {number} */ n) => {
    if (!(Number.isSafeInteger(n) && n >= 0)) throw new RangeError(`${n} is not a count of papers, or of their weight`);
    return String(n);
  };
  const contests = ended.contests.map(({ id, requested }, i) => {
    if (!counts[id]) throw new RangeError(`there is no count of "${requested.spec.title}", which is poll ${id}`);
    const { papers, weight = papers, questions } = counts[id];
    const totals = questions.map(({ options, blank = 0 }) => ({ options: options.map(whole), blank: whole(blank) }));
    return { job: String(id), digest: requested.digest, ballots: Number(whole(papers)), weight: whole(weight), questions: totals, ...(atClose[i].length > 0 && { atClose: atClose[i] }) };
  });
  if (Object.keys(counts).length > contests.length) throw new RangeError("a count is of a poll that has no result, or is not of this election");
  const unsigned = { struckOff, contests };
  const paper = { ...unsigned, signature: toBase64(sign(messageOf(unsigned), registrar)) };
  checkPaper(paper, ended);
  // As the API spells it, which is with no field that is zero or empty.
  return JSON.stringify(paper, (key, value) => (!/^\d+$/.test(key) && (value === 0 || value === "0" || value.length === 0) ? undefined : value));
}

/** @type {(question: {min: number, optional?: boolean, categories?: {min: number}[]}) => boolean} */
const mayBeBlank = ({ min, optional = false, categories = [] }) => optional || [{ min }, ...categories].every((limit) => limit.min === 0);

/** Combines a poll's online result with a return that has been checked. @type {(job: Job, online: Result, paper: Paper) => Promise<Result>} */
export async function withPaper(job, online, { struckOff = [], contests }) {
  const { spec } = job.requested;
  const part = /** @type {Part} */ (contests.find((contest) => Number(contest.job) === online.poll));
  const units = (/** @type {number | string} */ figure) => unitsOf(Number(figure), online.weight_decimals ?? 0);
  const cast = { ballots: part.ballots ?? 0, weight: Number(part.weight ?? 0) };
  /** An optional question's last counter has the weight that answered. @type {(weight: number, totals: (i: number) => [number[], number]) => number[]} */
  const counters = (weight, totals) => spec.questions.flatMap((/** @type {{optional?: boolean}} */ { optional }, /** @type {number} */ i) => (optional ? [...totals(i)[0], weight - totals(i)[1]] : totals(i)[0]));
  const onPaper = counters(cast.weight, (i) => [part.questions[i].options.map(Number), Number(part.questions[i].blank ?? 0)]);
  const both = counters(units(online.weight), (i) => [online.questions[i].options.map(({ total }) => units(total)), units(online.questions[i].blank ?? 0)]).map((count, i) => count + onPaper[i]);
  /** Lays out counts as those of a poll with no groups. @type {(counts: number[], turnout: object, paper: boolean) => Promise<any>} */
  const read = (counts, turnout, paper) => resultOf({ ...job, requested: { spec: { ...spec, usedBreakdowns: [], paper } }, final: { ...job.final, turnout } }, { counts, rankings: [] });
  const combined = await read(both, { ballots: online.ballots + cast.ballots, weight: units(online.weight) + cast.weight }, false);
  const partOf = (/** @type {Result} */ { ballots, weight, questions }) => ({ ballots, weight, questions });
  const whole = {
    ...online, ...partOf(combined), ...(spec.quorum && { quorum: combined.quorum, quorum_met: combined.quorum_met }),
    online: { ...partOf(online), proved: true },
    paper: { ...partOf(await read(onPaper, cast, true)), struck_off: weightsIn(job, membersAtClose(struckOff, part)).length, proved: false },
    trusted: [...online.trusted, "that the paper ballots gave these totals, which is the registrar's signed word"],
  };
  // Online ballots do not show the blanks of every question, but papers do.
  questionsOf(spec).forEach((/** @type {any} */ question, /** @type {number} */ i) => {
    if (mayBeBlank(question)) whole.paper.questions[i].blank ??= Number(part.questions[i].blank ?? 0) / 10 ** (online.weight_decimals ?? 0);
  });
  delete whole.online_only;
  return whole;
}
