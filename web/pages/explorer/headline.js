// A question's result in a few lines. One that decides nothing gets figures, and no verdict.
// The printed report has the same rule, in internal/resultview/headline.go.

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
 * @param {boolean} [isQuorate]
 * @returns {Headline}
 */
export function headlineOf(question, picks, isQuorate = true) {
  const { kind, options, steps, winners, carried } = question;
  if (carried !== undefined) return motionVerdict(question, isQuorate);
  if (winners) return isQuorate ? verdict(question) : { lines: ["Nobody wins: the quorum was not met"] };
  if (kind === "pick") return mostPicked(options, picks);
  if (kind === "budget") {
    const whole = options.reduce((sum, { total }) => sum + Number(total), 0);
    if (options.length > few) return howMany(options, "got a share");
    return { lines: linesOf(options, ({ total }) => percent(Number(total), whole)), note: "Of all that was shared out" };
  }
  if (kind === "quadratic") {
    const shown = options.length > few ? leaders(options, few) : options;
    if (shown.length === 0 || shown.length > mostLines) return howMany(options, "got more votes for than against");
    const note = options.length > few ? `The best of ${count(options.length, "option")}, by votes for, less those against` : "Votes for, less those against";
    return { lines: linesOf(shown, ({ total }) => `${Number(total) < 0 ? "" : "+"}${figure(total)}`), note };
  }
  const lines = linesOf(options, ({ mean }) => (mean === undefined ? "no answers" : `${decimal(mean)} on average`));
  return { lines, note: steps && `On a scale from ${steps[0]} to ${steps.at(-1)}` };
}

/** Whether it is a ranking that fills no seat and funds nothing. @param {Question} question */
const onlyOrders = ({ options, seats, funds }) => Boolean(options[0].place) && !seats && !funds;

/** @param {Question} question */
export const hasFates = (question) => question.carried !== undefined || (Boolean(question.winners) && (!onlyOrders(question) || Boolean(question.by_lot)));

/**
 * Says in a word what became of an option, if it won or tied.
 * @param {Question} question
 * @param {Option} row
 */
export function fateOf(question, row) {
  const { options, carried, winners, tied, funds } = question;
  if (!hasFates(question) || !options.includes(row)) return "";
  if (carried !== undefined && row === options[0]) return carried ? "carried" : "not carried";
  if (winners?.includes(row.option)) return funds ? "funded" : "elected";
  return tied?.includes(row.option) ? "tied" : "";
}

/** @type {(question: Question, isQuorate: boolean) => Headline} */
function motionVerdict({ options, carried, majority, base }, isQuorate) {
  const sides = [["For", "for"], ["Against", "against"], ["Abstain", "an abstention"]];
  const named = options.map((row, i) => (row.option.toLowerCase() === sides[i][0].toLowerCase() ? row : { ...row, option: `${row.option} (${sides[i][1]})` }));
  const figures = linesOf(named, ({ total }) => figure(total)).join(" · ");
  const whom = base?.of === "roll" ? "on the roll" : "present";
  const whose = base?.given === undefined ? `${whom},` : `that voted, which is more than the ${figure(base.given)} ${whom}`;
  const ofBase = base && `${majority ?? "over half"} of the ${figure(base.weight)} ${whose} by the organiser's count`;
  const needed = ofBase ?? (majority ? `a majority of ${majority}` : "more votes for than against");
  return { lines: [carried ? "Carried" : isQuorate ? "Not carried" : "Not carried: the quorum was not met"], note: `${figures}. It needed ${needed}.` };
}

/** @type {(question: Question) => Headline} */
function verdict(question) {
  const { winners = [], tied = [], funds, spent = 0, by_lot, too_many_ties } = question;
  const lot = by_lot ? "A tie was broken by lot." : "";
  if (onlyOrders(question)) return tied.length > 0 ? { lines: [`A tie: ${tied.join(", ")}`] } : { lines: winners, note: lot || "Ranked first" };
  const ties = tied.length > 0 ? [`${too_many_ties ? "Undecided, among too many ties to follow" : "Tied"}: ${tied.join("; ")}`] : [];
  if (!funds) return { lines: [...(winners.length > 0 ? [`Elected: ${winners.join("; ")}`] : []), ...ties], note: lot };
  return { lines: [`Funded: ${count(winners.length, "option")}, for ${figure(spent)} of ${figure(funds)}`, ...ties], note: [winners.length > 0 && `Funded: ${winners.join("; ")}`, lot].filter(Boolean).join(". ") };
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
  const shown = leaders(options, picks === 1 ? few : picks);
  if (shown.length === 0 && options.length > 1) return { lines: ["No option got a vote"] };
  if (picks === 1 && options.length <= few) return { lines: linesOf(options, votes) };
  if (shown.length > mostLines) return howMany(options, "got votes");
  return { lines: linesOf(shown, votes), note: `The most picked of ${count(options.length, "option")}` };
}

/** Those above zero in the first places, and all that tie with the last of them. @type {(options: Option[], places: number) => Option[]} */
function leaders(options, places) {
  const sorted = options.filter(isAboveZero).sort((a, b) => Number(b.total) - Number(a.total));
  const last = sorted.slice(0, places).at(-1);
  return sorted.filter(({ total }) => Number(total) >= Number(last?.total));
}

/** @param {Option} option */
const isAboveZero = ({ total }) => Number(total) > 0;

/** @param {number | string} total which is in digits if a number would round it */
const figure = (total) => number(/** @type {number} */ (total));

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
