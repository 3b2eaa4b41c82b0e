// What each kind of question takes for an answer. Here a question has no words:
// its options are a number.

/** In the order of their numbers in the API. */
export const kinds = ["pick", "scale", "number", "budget", "quadratic", "ranking", "borda", "stv", "motion"];

/** Stands for an option that the voter passed over. */
export const noAnswer = -1;

/** Takes the words out of a question. A scale or a number with no options asks for one value. */
export function shapeOf({ kind, options, min, max, optional, variance, ties, points, costs, maxCost, categories }) {
  // Costs that limit no ballot only say what can be funded.
  const limits = { costs: maxCost || categories?.some((category) => category.maxCost) ? costs : undefined, maxCost, categories };
  return { kind: kind === "motion" ? "pick" : kind, options: Math.max(options.length, 1), min, max, optional, variance, ties, points, ...limits };
}

/**
 * Lists all that a pick asks of a voter who does not abstain, in the order of its forms. Each
 * limit keeps the number of picks among some options, or their costs, from least to most.
 */
export function limitsOf({ options, min, max, optional, costs, maxCost, categories = [] }) {
  const all = Array.from({ length: options }, (_, i) => i);
  return [
    { options: all, least: Math.max(min, optional ? 1 : 0), most: max },
    maxCost && { options: all, costs, least: 0, most: maxCost },
    ...categories.flatMap((category) => [
      (category.min || category.max) && { category, options: category.options, least: category.min, most: category.max || category.options.length },
      category.maxCost && { category, options: category.options, costs, least: 0, most: category.maxCost },
    ]),
  ].filter(Boolean);
}

/** Returns what some picks come to under a limit. */
export function spentOn(limit, picks) {
  const picked = new Set(picks);
  return sum(limit.options.map((option) => picked.has(option) * (limit.costs?.[option] ?? 1)));
}

/** How many places a voter may fill with one option each, from the top. It is 0 for any other kind of question. */
export function topPlaces({ kind, max, points = [] }) {
  return kind === "stv" ? max : points.length;
}

/** The most votes that a voter can cast for, or against, one option of a quadratic question. */
export function mostVotes({ max }) {
  return Math.floor(Math.sqrt(max));
}

export function sum(numbers) {
  return numbers.reduce((a, b) => a + b, 0);
}

/** Returns the most that one answer puts in each of a question's counters. */
export function boundsOf(question) {
  const { options, min, max, optional, variance, ties } = question;
  const [times, each] = {
    pick: [options + (optional ? 1 : 0), [1]],
    scale: [options * (max - min + 1), [1]],
    number: [options, [max, variance && max * max, optional && 1].filter(Boolean)],
    budget: [options, [max]],
    quadratic: [options, [2 * mostVotes(question)]],
    ranking: [(options * (options - 1)) / (ties ? 1 : 2), [1]],
    borda: [options, [question.points?.[0] ?? options - 1]],
    stv: [0, []],
  }[question.kind];
  return Array(times).fill(each).flat();
}

export function isLegal(question, answer) {
  const { kind, options, min, max, optional, ties } = question;
  if (!Array.isArray(answer) || ![...answer].every(Number.isInteger)) return false; // every() alone passes over holes
  const within = (least, most, orNone) => answer.every((x) => ((least <= x) & (x <= most)) | (orNone & (x === noAnswer)));
  const isDistinct = () => new Set(answer).size === answer.length;
  const isKept = (limit) => (limit.least <= spentOn(limit, answer)) & (spentOn(limit, answer) <= limit.most);
  if (kind === "pick") return (within(0, options - 1) && isDistinct() && limitsOf(question).map(isKept).every(Boolean)) || Boolean(optional && answer.length === 0); // an abstention takes every step too
  if (answer.length !== options) return false;
  if (topPlaces(question) > 0) {
    const given = answer.filter((place) => place !== noAnswer);
    return min <= given.length && given.length <= topPlaces(question) && within(1, given.length, true) && new Set(given).size === given.length;
  }
  if (kind === "scale" || kind === "number") return within(min, max, optional);
  if (kind === "budget") return within(0, max) && min <= sum(answer) && sum(answer) <= max;
  if (kind === "quadratic") return sum(answer.map((votes) => votes * votes)) <= max;
  return within(1, options, ties) && (ties || isDistinct());
}

/** Returns an answer that says as little as the question allows. It is legal, but for a pick's costs and categories. */
export function leastAnswer(question) {
  const { kind, options, min, optional, ties } = question;
  return Array.from({ length: kind === "pick" ? min : options }, (_, i) => {
    if (kind === "pick") return i;
    if (topPlaces(question) > 0) return i < min ? i + 1 : noAnswer;
    if (optional || ties) return noAnswer;
    if (kind === "ranking" || kind === "borda") return i + 1;
    return kind === "budget" && i > 0 ? 0 : min;
  });
}
