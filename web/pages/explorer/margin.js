// How close a result is, so that a reader can tell whether missing ballots could matter. internal/resultview/margin.go has the same rule.

import { parseShare } from "../../module/numbers.js";
import { weighed } from "./format.js";

/** @import { QuestionResult, Result } from "../../module/quorumglass.js" */
/** @typedef {(figure: number | string) => bigint} Units turns a weighted figure into whole units */

/** @param {Result} result */
export function marginsOf({ questions, quorum = 0, weight, weight_decimals: decimals = 0, online_only }) {
  if (online_only) return [];
  /** @type {Units} */
  const units = (figure) => BigInt((typeof figure === "string" ? figure : figure.toFixed(decimals)).replace(".", ""));
  /** @type {(what: string, name: string, margin?: bigint, unit?: string) => {what: string, name: string, figure: string}[]} */
  const said = (what, name, margin, unit = "") => (margin === undefined ? [] : [{ what, name, figure: weighed(margin, decimals) + unit }]);
  const shortfall = units(quorum) - units(weight);
  const ofQuestions = questions.flatMap((question) => {
    const name = question.text || "Question";
    if (question.kind === "motion") return said("The further votes that would turn", name, toTurn(question, shortfall, units));
    const unit = ["pick", "ranking"].includes(question.kind) ? "" : ", in points, of which one ballot can give several";
    return said("The narrowest margin between two options of", name, narrowestGap(question, units), unit);
  });
  return [...(shortfall > 0 ? said("The further votes that would meet", "the quorum", shortfall) : []), ...ofQuestions];
}

/** @type {(motion: QuestionResult, shortfall: bigint, units: Units) => bigint | undefined} */
function toTurn({ options, carried, majority = "1/2", base }, shortfall, units) {
  const [ayes, against, abstentions] = options.map(({ total }) => units(total));
  const noes = base ? against + abstentions : against;
  const { numerator, denominator } = parseShare(majority);
  const [part, rest] = [BigInt(numerator), BigInt(denominator - numerator)];
  const strictly = part === rest ? 1n : 0n; // a half must be exceeded
  if (carried) return (ayes * rest - strictly) / part + 1n - noes;
  if (rest === 0n && noes > 0n) return undefined;
  const ofVotes = noes === 0n ? 1n : (noes * part + strictly + rest - 1n) / rest;
  const ofBase = base ? (units(base.weight) * part + strictly + part + rest - 1n) / (part + rest) : 0n;
  const needed = ofVotes > ofBase ? ofVotes : ofBase;
  return needed - ayes > shortfall ? needed - ayes : shortfall;
}

/**
 * Head to head in a ranking, and otherwise in totals. There is none where any stage may be the closest, or victories go in a circle.
 * @type {(question: QuestionResult, units: Units) => bigint | undefined}
 */
function narrowestGap({ options, stages }, units) {
  if (stages) return undefined;
  const totals = options.map(({ total }) => units(total));
  let least;
  for (const [a, { beats, place = 0 }] of options.entries()) {
    for (const [b, other] of options.entries()) {
      const lead = beats && other.beats ? units(beats[b]) - units(other.beats[a]) : totals[a] - totals[b];
      if (beats && lead > 0 && place >= (other.place ?? 0)) return undefined;
      if (a !== b && lead >= 0 && (least === undefined || lead < least)) least = lead;
    }
  }
  return least;
}
