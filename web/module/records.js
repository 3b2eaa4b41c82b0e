// Reads the API's JSON, in which zeros are left out and 64-bit numbers are strings.

/** Turns "STAGE_KEYGEN" into "KeyGen", and "FAILURE_TOO_FEW_BALLOTS" into "TooFewBallots". A short name stays as it is. */
export function nameOf(constant) {
  if (!constant.includes("_")) return constant;
  const words = constant.replace("KEYGEN", "KEY_GEN").split("_").slice(1);
  return words.map((word) => word[0] + word.slice(1).toLowerCase()).join("");
}

export function questionsOf(spec) {
  return (spec.questions ?? []).map((question) => {
    const { text = "", description = "", options = [], min = 0, max = 0, labels = [], optional = false, variance = false, ties = false } = question;
    const kind = question.kind ? nameOf(question.kind).toLowerCase() : "pick";
    return { kind, text, description, options, min, max, labels, optional, variance, ties };
  });
}

/** All of a JobSpec that a voter is shown. */
export function describe(spec) {
  const { title = "", description = "", organiser = "", contact = "", shuffle = false, groups = [], committee, threshold } = spec;
  const [opensMs, closesMs] = [spec.opensMs, spec.closesMs].map((ms) => Number(ms ?? 0));
  const isWeighted = Number(spec.maxWeight) > Number(spec.maxVoters);
  return { title, description, organiser, contact, questions: questionsOf(spec), shuffle, groups, opensMs, closesMs, committee, threshold, isWeighted };
}

/** How many voters the roll has, which turnout is a part of. Spare voter numbers are not among them. */
export function rollSizeOf(job) {
  const { rollSize, maxVoters } = job.requested.spec;
  return (job.final?.roll ?? job.roll)?.size ?? rollSize ?? maxVoters;
}
