// Lays out a complete poll's record as "quorumglass results --json" does. It checks nothing.

import { boundsOf, shapeOf } from "./crypto/question.js";
import { outcomeOf } from "./outcome.js";
import { groupNamesOf, questionsOf, rollSizeOf } from "./records.js";
import { shutOutOf } from "./seal.js";

/** What the signed log alone does not show of a result. */
const trusted = Object.freeze([
  "that these figures are the decryption of the total committed at the close",
  "that the ballots exist, are valid and add up to the total that was decrypted",
  "that the poll's key is the sum of valid dealings",
]);

export function resultOf(job) {
  const { requested: { spec }, final: { counts, turnout = {} }, closed: { withheld = [] } } = job;
  const rest = counts.map(Number);
  const nextBlock = (weight) => questionsOf(spec).map((question) => layOut(question, rest.splice(0, boundsOf(shapeOf(question)).length), weight));
  const weight = Number(turnout.weight ?? 0);
  const questions = nextBlock(weight);
  const groups = groupNamesOf(spec).map((group, i) => {
    const summary = { group, ballots: turnout.groups[i], weight: Number(turnout.groupWeights[i]), withheld: withheld.includes(i) };
    const own = nextBlock(summary.weight);
    return summary.withheld ? summary : { ...summary, questions: own };
  });
  const signs = shutOutOf(job);
  return {
    poll: Number(job.id),
    title: spec.title ?? "",
    voters: rollSizeOf(job),
    ballots: turnout.ballots ?? 0,
    weight,
    questions,
    ...(groups.length > 0 && { groups }),
    trusted,
    signers: signersOf(job),
    ...(signs && { shut_out: signs }),
    ...(wasFull(job) && { full: true }),
  };
}

/** Whether a poll of version 3 ended with no room for some on its roll. */
function wasFull(job) {
  const { requested: { spec }, final: { turnout: { ballots = 0, weight = 0 } = {} } } = job;
  return spec.version && ballots < rollSizeOf(job) && (ballots >= spec.maxVoters || Number(weight) >= Number(spec.maxWeight));
}

function layOut(question, counts, weight) {
  const { text, kind, min, max, labels } = question;
  const { totals, values, places, beats, blank } = outcomeOf(shapeOf(question), counts, weight);
  const options = totals.map((total, i) => ({
    option: question.options[i] ?? "",
    total,
    ...(values && figuresOf(values[i])),
    ...(places && { place: places[i] }),
    ...(beats && { beats: beats[i] }),
  }));
  return {
    text,
    kind,
    ...(kind === "scale" && { steps: Array.from({ length: max - min + 1 }, (_, step) => (labels[step] ? `${min + step} (${labels[step]})` : `${min + step}`)) }),
    options,
    ...(blank !== undefined && { blank }),
    ...(places && { winners: options.filter(({ place }) => place === 1).map(({ option }) => option) }),
  };
}

/** What nobody answered has no mean. */
function figuresOf(values) {
  const { mean, median, variance, ...rest } = values;
  return values.answered > 0 ? values : rest;
}

function signersOf(job) {
  return job.drawn.committee
    .map(({ operator }, i) => ({ member: i + 1, operator, batches: job.final.batchesSigned?.[i] ?? 0 }))
    .filter(({ batches }) => batches > 0);
}
