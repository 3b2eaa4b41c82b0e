// A motion: a pick of for, against or abstain.

import { sides } from "../../module/count/sides.js";
import { say } from "../common/say.js";
import { pick } from "./choices.js";

/** @import { Question } from "../../module/quorumglass.js" */

/** Names each side in the voter's language, before any wording of the organiser's, so that none can pass for another. @param {Question} question */
const translated = (question) => ({
  ...question,
  options: question.options.map((text, i) => (text === sides[i] ? say(`motion.${text}`) : `${say(`motion.${sides[i]}`)}: ${text}`)),
});

/** @param {Pick<Question, "majority" | "base">} question */
export function toCarry({ majority = "1/2", base }) {
  const [part, whole] = majority.replace("%", "/100").split("/").map(Number);
  const isHalf = 2 * part === whole;
  if (!base) return isHalf ? say("motion.simple") : say("motion.majority", { majority });
  const share = isHalf ? say("motion.overHalf") : say("motion.atLeast", { majority });
  return base.of === "roll" ? say("motion.ofRoll", { share }) : say("motion.ofPresent", { share });
}

export const motion = {
  ...pick,
  /** @param {Question} question */
  instruction: (question) => `${toCarry(question)} ${say(question.base ? "motion.silence" : "motion.abstentions")}`,
  /** @type {typeof pick.controls} */
  controls: (question, ...rest) => pick.controls(translated(question), ...rest),
  /** @type {(question: Question, answer: number[]) => unknown[]} */
  lines: (question, answer) => pick.lines(translated(question), answer),
};
