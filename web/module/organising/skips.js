// The conditions by which a voting page skips a question, as internal/net/client/organising/skips.go makes them.

import { optionsOf } from "../asking.js";

/** @import { Asked } from "../organiser.js" */

const skippable = ["pick", "scale", "number"];

/** @type {(questions: Asked[]) => {question: number, earlier: number, options: number[]}[]} */
export function conditionsOf(questions) {
  return questions.flatMap(({ onlyIf = [], kind = "pick" }, question) => {
    if (onlyIf.length > 0 && !skippable.includes(kind)) throw new TypeError(`question ${question + 1} cannot be skipped: only a pick, a scale or a number can go unanswered`);
    if (new Set(onlyIf.map((skip) => skip.question)).size < onlyIf.length) throw new RangeError(`question ${question + 1} names an earlier one twice: list its options together`);
    return onlyIf.map(({ question: number, options: named = [] }) => {
      const earlier = number <= question && questions[number - 1];
      if (!earlier || !["pick", "motion"].includes(earlier.kind ?? "pick")) throw new RangeError(`question ${question + 1} can depend only on an earlier pick or motion, which count from 1`);
      const texts = optionsOf(earlier).map(({ text }) => text);
      if (named.length === 0 || named.some((text) => !texts.includes(text))) throw new RangeError(`question ${question + 1} must depend on some of these: ${texts.join(", ")}`);
      return { question, earlier: number - 1, options: [...texts.keys()].filter((i) => named.includes(texts[i])) };
    }).sort((a, b) => a.earlier - b.earlier);
  });
}
