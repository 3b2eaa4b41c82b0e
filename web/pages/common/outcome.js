// One question's result in the reader's language, for the voting page and the page that is shared.

import { toCarry } from "../form/motion.js";
import { facts, h, quoted } from "./dom.js";
import { say, sayNumber } from "./say.js";

/** @import { QuestionResult } from "../../module/quorumglass.js" */

/** @type {(question: QuestionResult, isQuorate?: boolean) => unknown[]} */
export function verdictOf({ carried, majority, base, winners = [], tied = [], funds, by_lot }, isQuorate = true) {
  /** @type {(key: string, names: string[]) => unknown} */
  const named = (key, names) => names.length > 0 && h("p", h("strong", say(key)), " ", names.map((name, i) => [i > 0 && " · ", quoted(name)]));
  if (carried !== undefined) return [h("p.verdict", say(carried ? "result.carried" : "result.lost")), (majority || base) && h("p.small", toCarry({ majority, base }))];
  return isQuorate ? [named(funds ? "result.funded" : "result.winners", winners), named("result.tied", tied), by_lot && h("p.small", say("result.byLot"))] : [];
}

/** A transferable vote's first preferences would mislead without its stages, which the result's own page has. @param {QuestionResult} question */
export function figuresOf({ kind, options, blank, asked }) {
  if (kind === "stv") return null;
  /** @param {QuestionResult["options"][number]} row */
  const figure = ({ total, mean, place = 0 }) => {
    if (kind === "ranking") return say("result.place", { place });
    if (kind !== "scale" && kind !== "number") return typeof total === "string" ? total : sayNumber(total);
    return mean === undefined ? say("form.noAnswer") : say("result.mean", { mean: Math.round(100 * mean) / 100 });
  };
  /** @type {(text: string, i: number) => unknown} */
  const name = (text, i) => {
    const side = kind === "motion" && ["For", "Against", "Abstain"][i];
    return side === text ? say(`motion.${side}`) : [quoted(text), side && say(`motion.${side}`) !== text && ` (${say(`motion.${side}`)})`];
  };
  const condition = (/** @type {{question: number, options: string[]}} */ { question, options: named }) =>
    h("p.muted.small", say("result.onlyIf", { number: question }), " ", named.map((text, i) => [i > 0 && " · ", quoted(text)]));
  return [asked?.only_if.map(condition), facts(...options.map((row, i) => [name(row.option, i), figure(row)]), blank && [say("pick.leftBlank"), sayNumber(blank)])];
}
