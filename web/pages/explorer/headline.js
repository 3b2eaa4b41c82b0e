// A question's result in a few lines. Only a ranking has a rule that names a winner. No other kind says how many
// seats there are, what a project costs or which option is an abstention, so its headline gives figures and no verdict.
// The printed report has the same rule, in internal/cli/headline.go.

import { count, decimal, number, percent } from "./format.js";

/** @typedef {import("../../module/quorumglass.js").QuestionResult} Question */
/** @typedef {Question["options"][number]} Option */
/** @typedef {{lines: string[], note?: string}} Headline */

/** So many options are all given, in the ballot's order: for, against and abstain. */
const few = 3;
const mostLines = 8;

/**
 * @param {Question} question
 * @param {number} picks how many options a voter could pick, if it is of that kind
 * @returns {Headline}
 */
export function headlineOf({ kind, options, steps, winners }, picks) {
  if (winners) return winners.length > 1 ? { lines: [`A tie: ${winners.join(", ")}`] } : { lines: winners, note: "Ranked first" };
  if (kind === "pick" || kind === "motion") return mostPicked(options, picks);
  if (kind === "budget") {
    const whole = options.reduce((sum, { total }) => sum + Number(total), 0);
    if (options.length > few) return howMany(options, "got a share");
    return { lines: linesOf(options, ({ total }) => percent(Number(total), whole)), note: "Of all that was shared out" };
  }
  if (kind === "quadratic") {
    if (options.length > few) return howMany(options, "got more votes for than against");
    return { lines: linesOf(options, ({ total }) => `${Number(total) < 0 ? "" : "+"}${figure(total)}`), note: "Votes for, less those against" };
  }
  const lines = linesOf(options, ({ mean }) => (mean === undefined ? "no answers" : `${decimal(mean)} on average`));
  return { lines, note: steps && `On a scale from ${steps[0]} to ${steps.at(-1)}` };
}

/**
 * Lists as many options as a voter could pick, or a few if that is one, and all that tie with the last.
 * @param {Option[]} options
 * @param {number} picks
 * @returns {Headline}
 */
function mostPicked(options, picks) {
  /** @param {Option} option */
  const votes = ({ total }) => count(Number(total), "vote");
  const picked = options.filter(isAboveZero).sort((a, b) => Number(b.total) - Number(a.total));
  if (picked.length === 0 && options.length > 1) return { lines: ["No option got a vote"] };
  if (picks === 1 && options.length <= few) return { lines: linesOf(options, votes) };
  const last = picked.slice(0, picks === 1 ? few : picks).at(-1);
  const shown = picked.filter(({ total }) => Number(total) >= Number(last?.total));
  if (shown.length > mostLines) return howMany(options, "got votes");
  return { lines: linesOf(shown, votes), note: `The most picked of ${count(options.length, "option")}` };
}

/** @param {Option} option */
const isAboveZero = ({ total }) => Number(total) > 0;

/** @param {number | string} total which is in digits if a number would round it */
const figure = (total) => BigInt(total).toLocaleString("en");

/**
 * @param {Option[]} options
 * @param {(option: Option) => string} describe
 */
function linesOf(options, describe) {
  return options.map((row) => (row.option ? `${row.option}: ${describe(row)}` : describe(row)));
}

/**
 * @param {Option[]} options
 * @param {string} did what is so of those whose total is above zero
 * @returns {Headline}
 */
function howMany(options, did) {
  return { lines: [`${number(options.filter(isAboveZero).length)} of ${count(options.length, "option")} ${did}`] };
}
