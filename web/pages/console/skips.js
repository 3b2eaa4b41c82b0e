// The editor of what decides whether a question is asked.

import { fill, h, quoted } from "../common/dom.js";
import { editing } from "./controls.js";

/** @typedef {{question: number, options: string[]}} OnlyIf its question counts from 1 */
/** @typedef {{kind: string, text?: string, options?: any[], only_if?: OnlyIf[]} & Record<string, any>} Question */

export const skippable = ["pick", "scale", "number"];

/** @param {Question} question */
const textsOf = (question) => (question.kind === "motion" && !question.options
  ? [["for", "For"], ["against", "Against"], ["abstain", "Abstain"]].map(([side, word]) => (question[side]?.text ?? question[side]) || word)
  : (question.options ?? []).map((option) => option.text ?? option));

/**
 * Keeps each condition with its own earlier question, while the list is changed. One whose question is removed goes too.
 * @type {(questions: Question[], change: () => void) => void}
 */
export function keepingSkips(questions, change) {
  const before = [...questions];
  change();
  for (const question of questions) {
    question.only_if &&= question.only_if.map((skip) => ({ ...skip, question: questions.indexOf(before[skip.question - 1]) + 1 })).filter((skip) => skip.question > 0);
  }
}

/**
 * It is drawn whenever it is opened, since the earlier questions may have been edited.
 * @type {(questions: Question[], i: number, id: string, changed: () => void) => unknown}
 */
export function skipFields(questions, i, id, changed) {
  const question = questions[i];
  if (!skippable.includes(question.kind) || (i === 0 && !question.only_if?.length)) return null;
  const [summary, body] = [h("summary", { id: `${id}-skip` }), h("div.stack")];
  const sumUp = () => fill(summary, question.only_if?.length ? `Asked only after some answers to question ${question.only_if.map((skip) => skip.question).join(" and ")}` : "Ask it only after some earlier answers");
  /** @type {(earlier: Question, e: number) => unknown} */
  const choices = (earlier, e) => {
    const chosen = question.only_if?.find((skip) => skip.question === e + 1)?.options ?? [];
    // Those that it no longer has are shown too, so that they can be taken out.
    const texts = [...new Set([...(e < i && ["pick", "motion"].includes(earlier.kind) ? textsOf(earlier) : []), ...chosen])];
    const ticks = texts.map((text) => chosen.includes(text));
    const edit = editing(ticks, `${id}-if${e}`, () => {
      const skip = { question: e + 1, options: texts.filter((_, at) => ticks[at]) };
      question.only_if = [...(question.only_if ?? []).filter((other) => other.question !== e + 1), skip].filter(({ options }) => options.length > 0).sort((a, b) => a.question - b.question);
      sumUp();
      changed();
    });
    return texts.length > 0 && h("fieldset.part", h("legend", `Question ${e + 1}: `, quoted(earlier.text ?? "")), h("div.ticks", texts.map((text, at) => edit.tick(at, quoted(text), ""))));
  };
  summary.addEventListener("click", () => fill(body,
    h("p.muted.small", "It is asked only of those who chose a ticked option, in each question that has a tick. They may still leave it unanswered. The voting page skips it, but no proof enforces that."),
    questions.map(choices)));
  sumUp();
  return h("details", summary, body);
}
