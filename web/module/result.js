// Fetches a complete poll's record, and lays it out as "quorumglass results --json" does.

import { fromBase64 } from "./bytes.js";
import { decide } from "./count/decide.js";
import { boundsOf, shapeOf } from "./crypto/question.js";
import { blobFrom } from "./net/blobs.js";
import { withDecimals } from "./numbers.js";
import { outcomeOf } from "./outcome.js";
import { groupNamesOf, movesOf, questionsOf, rollSizeOf } from "./records.js";
import { checked, provedRefusal, Refusal } from "./refusal.js";
import { headlineOf, shutOutOf } from "./seal.js";
import { fetchToOpen } from "./tally/open.js";

/** What the signed log alone does not show of a result. */
const trusted = Object.freeze([
  "that these figures are the decryption of the total committed at the close",
  "that the ballots exist, are valid and add up to the total that was decrypted",
  "that the poll's key is the sum of valid dealings",
]);

export async function endedFrom(call, evidence, id) {
  // Asked for the last stage, a gateway takes no one replica's word that the poll has yet to end.
  const response = await call("GetJob", { id, withProof: true, atLeast: "STAGE_COMPLETE" });
  const record = checked(() => evidence.record(id, response));
  if (!record.final) throw new Refusal("TooEarly", `poll ${id} has no result yet`);
  return record;
}

/** Returns the release of a complete poll, if it has a lock. That none has come is only a gateway's word. */
export async function releaseFrom(call, evidence, { id, requested }) {
  if (!requested.spec.lockKey) return undefined;
  const response = await call("GetRelease", { job: id });
  if (!response.proof) throw new Refusal("Locked", `the result of poll ${id} is locked: its organiser has not released it`);
  return blobFrom(call, checked(() => evidence.releaseHash(Number(id), response)));
}

export function failureOf(id, record) {
  const { failure } = record.final;
  const shutOut = record.sealed && shutOutOf(record);
  const message = `poll ${id} failed: ${failure}${shutOut ? `; ${headlineOf(shutOut).replace(/^./, (first) => first.toLowerCase()).slice(0, -1)}` : ""}`;
  return Object.assign(provedRefusal("PollFailed", message), { failure }, shutOut && { shutOut: true, shutOutSigns: shutOut });
}

/** read(ask) puts a question to one gateway after another. An organiser has another way to a release. */
export async function readResult(read, evidence, id, signal, findRelease = releaseFrom) {
  const { record, open } = await read(async (call) => {
    const record = await endedFrom(call, evidence, id);
    if (record.final.failure) throw failureOf(id, record);
    return { record, open: await fetchToOpen(record, evidence.genesis.profile, call, await findRelease(call, evidence, record)) };
  });
  return resultOf(record, await open(), signal);
}

/** The counts and rankings are as tally/open.js gives them. It checks nothing. */
export async function resultOf(job, { counts, rankings }, signal = undefined) {
  const { requested: { spec }, final: { turnout = {} }, closed: { withheld = [] } } = job;
  const { weightDecimals = 0, breakdowns = [], usedBreakdowns = [] } = spec;
  // A total is in digits if a number would round it.
  const weighed = (units) => (typeof units === "string" ? String : Number)(withDecimals(units, weightDecimals));
  const [weight, quorum] = [Number(turnout.weight ?? 0), Number(spec.quorum ?? 0)];
  const poll = { lot: spec.tiesByLot ? fromBase64(job.drawn.beacon.signature) : undefined, stands: weight >= quorum, edition: job.sealed?.countEdition, signal };
  const rest = [...counts];
  const nextOutcome = (question, units) => (question.kind === "stv"
    ? firstPreferences(question, rankings)
    : outcomeOf(shapeOf(question), rest.splice(0, boundsOf(shapeOf(question)).length), units));
  const questions = [];
  for (const question of questionsOf(spec)) {
    const outcome = nextOutcome(question, weight);
    const base = question.base && { base: { of: question.base.of, weight: weighed(Math.max(question.base.weight, weight)), ...(weight > question.base.weight && { given: weighed(Number(question.base.weight)) }) } };
    questions.push({ ...layOut(question, outcome, weighed), ...(!spec.paper && { ...(await decide(question, { ...outcome, rankings }, poll)), ...base }) });
  }
  const breakdownOf = usedBreakdowns.flatMap((used) => breakdowns[used].groups.map(() => breakdowns.length > 1 && breakdowns[used].name));
  const groups = groupNamesOf(spec).map((group, i) => {
    const units = Number(turnout.groupWeights[i]);
    const summary = { ...(breakdownOf[i] && { breakdown: breakdownOf[i] }), group, ballots: turnout.groups[i], weight: weighed(units), withheld: withheld.includes(i) };
    const own = questionsOf(spec).map((question) => layOut(question, nextOutcome(question, units), weighed));
    return summary.withheld ? summary : { ...summary, questions: own };
  });
  const signs = shutOutOf(job);
  return {
    poll: Number(job.id),
    title: spec.title ?? "",
    voters: rollSizeOf(job),
    ballots: turnout.ballots ?? 0,
    weight: weighed(weight),
    ...(weightDecimals > 0 && { weight_decimals: weightDecimals }),
    ...(spec.paper ? { online_only: true } : quorum > 0 && { quorum: weighed(quorum), quorum_met: poll.stands }),
    questions,
    ...(groups.length > 0 && { groups }),
    ...(job.moves?.length > 0 && { close_moves: movesOf(job).map(({ atMs, fromMs, toMs }) => ({ at: timeOf(atMs), from: timeOf(fromMs), to: timeOf(toMs) })) }),
    trusted,
    signers: signersOf(job),
    ...(signs && { shut_out: signs }),
    ...(wasFull(job) && { full: true }),
  };
}

/** RFC 3339 as Go writes it, with no zeros at the end of a second. */
const timeOf = (ms) => new Date(ms).toISOString().replace(/\.?0{1,3}Z$/, "Z");

/** Whether a poll of version 3 ended with no room for some on its roll. */
function wasFull(job) {
  const { requested: { spec }, final: { turnout: { ballots = 0, weight = 0 } = {} } } = job;
  return spec.version && ballots < rollSizeOf(job) && (ballots >= spec.maxVoters || Number(weight) >= Number(spec.maxWeight));
}

function firstPreferences({ options, min }, rankings) {
  const ranking = (first) => rankings.filter(([option]) => option === first).length;
  return { totals: options.map((_, option) => ranking(option)), blank: min === 0 ? ranking(undefined) : undefined };
}

function layOut(question, { totals, values, places, beats, blank }, weighed) {
  const { text, kind, min, max, labels, costs } = question;
  const options = totals.map((total, i) => ({
    option: question.options[i] ?? "",
    total: weighed(total),
    ...(costs && { cost: costs[i] }),
    ...(values && figuresOf(values[i], weighed)),
    ...(places && { place: places[i] }),
    ...(beats && { beats: beats[i].map(weighed) }),
  }));
  return {
    text,
    kind,
    ...(kind === "scale" && { steps: Array.from({ length: max - min + 1 }, (_, step) => (labels[step] && labels[step] !== `${min + step}` ? `${min + step} (${labels[step]})` : `${min + step}`)) }),
    options,
    ...(blank !== undefined && { blank: weighed(blank) }),
  };
}

/** What nobody answered has no mean. */
function figuresOf({ answered, counts, ...averages }, weighed) {
  return { answered: weighed(answered), ...(answered > 0 && averages), ...(counts && { counts: counts.map(weighed) }) };
}

function signersOf(job) {
  return job.drawn.committee
    .map(({ operator }, i) => ({ member: i + 1, operator, batches: job.final.batchesSigned?.[i] ?? 0 }))
    .filter(({ batches }) => batches > 0);
}
