// Reads the API's JSON, in which zeros are left out and 64-bit numbers are strings.

/** Turns "STAGE_KEYGEN" into "KeyGen", and "FAILURE_TOO_FEW_BALLOTS" into "TooFewBallots". */
export function nameOf(constant) {
  const words = constant.replace("KEYGEN", "KEY_GEN").split("_").slice(1);
  return words.map((word) => word[0] + word.slice(1).toLowerCase()).join("");
}

export function questionsOf(job) {
  return job.requested.spec.questions.map(({ text = "", options, min = 0, max = 0, kind }) =>
    kind === "KIND_SCALE" ? { text, options, min: 0, max: 0, maxScore: max } : { text, options, min, max, maxScore: 0 },
  );
}

/** How many voters the roll has, which turnout is a part of. Spare voter numbers are not among them. */
export function rollSizeOf(job) {
  const { rollSize, maxVoters } = job.requested.spec;
  return (job.final?.roll ?? job.roll)?.size ?? rollSize ?? maxVoters;
}

/** Lays out a complete job's counts by question, as "quorumglass results --json" does. */
export function resultOf(job) {
  const counts = job.final.counts.map(Number);
  const weight = Number(job.final.turnout?.weight ?? 0);
  const questions = questionsOf(job).map(({ text, options, min, max, maxScore }) => {
    if (maxScore > 0) {
      const steps = Array.from({ length: maxScore + 1 }, (_, score) => String(score));
      return { text, kind: "scale", steps, options: options.map((option) => scored(option, counts.splice(0, maxScore + 1))) };
    }
    const totals = counts.splice(0, options.length);
    const question = { text, kind: "pick", options: options.map((option, i) => ({ option, total: totals[i] })) };
    return min === 0 && max === 1 ? { ...question, blank: weight - sum(totals) } : question;
  });
  const title = job.requested.spec.title ?? "";
  return { poll: Number(job.id), title, voters: rollSizeOf(job), ballots: job.final.turnout?.ballots ?? 0, weight, questions, trusted, signers: signersOf(job) };
}

/** What no check of a result shows unless it reads the ballots and the dealings. */
const trusted = Object.freeze([
  "that the ballots exist, are valid and add up to the total that was decrypted",
  "that the poll's key is the sum of valid dealings",
]);

function signersOf(job) {
  const hex = (base64) => [...atob(base64)].map((byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  return job.drawn.committee
    .map(({ operator }, i) => ({ member: i + 1, operator: hex(operator), batches: job.final.batchesSigned?.[i] ?? 0 }))
    .filter(({ batches }) => batches > 0);
}

function scored(option, counts) {
  const weight = sum(counts);
  const total = sum(counts.map((count, score) => count * score));
  if (weight === 0) return { option, total, answered: 0, counts };
  const scoreAt = (rank) => counts.findIndex((_, score) => sum(counts.slice(0, score + 1)) > rank);
  const median = (scoreAt(Math.floor((weight - 1) / 2)) + scoreAt(Math.floor(weight / 2))) / 2;
  const variance = (weight * sum(counts.map((count, score) => count * score * score)) - total * total) / (weight * weight);
  return { option, total, answered: weight, mean: total / weight, median, variance, counts };
}

function sum(numbers) {
  return numbers.reduce((a, b) => a + b, 0);
}
