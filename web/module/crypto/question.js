// What each kind of question takes for an answer. Here a question has no words:
// its options are a number.

/** In the order of their numbers in the API. */
export const kinds = ["pick", "scale", "number", "budget", "quadratic", "ranking", "borda"];

/** Stands for an option that the voter passed over. */
export const noAnswer = -1;

/** Takes the words out of a question. A scale or a number with no options asks for one value. */
export function shapeOf({ kind, options, min, max, optional, variance, ties }) {
  return { kind, options: Math.max(options.length, 1), min, max, optional, variance, ties };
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
    pick: [options, [1]],
    scale: [options * (max - min + 1), [1]],
    number: [options, [max, variance && max * max, optional && 1].filter(Boolean)],
    budget: [options, [max]],
    quadratic: [options, [2 * mostVotes(question)]],
    ranking: [(options * (options - 1)) / (ties ? 1 : 2), [1]],
    borda: [options, [options - 1]],
  }[question.kind];
  return Array(times).fill(each).flat();
}

export function isLegal(question, answer) {
  const { kind, options, min, max, optional, ties } = question;
  if (!Array.isArray(answer) || ![...answer].every(Number.isInteger)) return false; // every() alone passes over holes
  const within = (least, most, orNone) => answer.every((x) => ((least <= x) & (x <= most)) | (orNone & (x === noAnswer)));
  const isDistinct = () => new Set(answer).size === answer.length;
  if (kind === "pick") return min <= answer.length && answer.length <= max && within(0, options - 1) && isDistinct();
  if (answer.length !== options) return false;
  if (kind === "scale" || kind === "number") return within(min, max, optional);
  if (kind === "budget") return within(0, max) && min <= sum(answer) && sum(answer) <= max;
  if (kind === "quadratic") return sum(answer.map((votes) => votes * votes)) <= max;
  return within(1, options, ties) && (ties || isDistinct());
}

/** Returns a legal answer that says as little as the question allows. */
export function leastAnswer({ kind, options, min, optional, ties }) {
  return Array.from({ length: kind === "pick" ? min : options }, (_, i) => {
    if (kind === "pick") return i;
    if (optional || ties) return noAnswer;
    if (kind === "ranking" || kind === "borda") return i + 1;
    return kind === "budget" && i > 0 ? 0 : min;
  });
}
