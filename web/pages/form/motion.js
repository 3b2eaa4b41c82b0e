// A motion: a pick of for, against or abstain.

import { say } from "../common/say.js";
import { pick } from "./choices.js";

/** @import { Question } from "../../module/quorumglass.js" */

const usual = ["For", "Against", "Abstain"];

/** Puts the options in the voter's language, unless the organiser has worded them. @param {Question} question */
const translated = (question) => ({ ...question, options: question.options.map((text, i) => (text === usual[i] ? say(`motion.${text}`) : text)) });

export const motion = {
  ...pick,
  /** @param {Question} question */
  instruction({ majority = "1/2" }) {
    const [part, whole] = majority.replace("%", "/100").split("/").map(Number);
    return `${2 * part === whole ? say("motion.simple") : say("motion.majority", { majority })} ${say("motion.abstentions")}`;
  },
  /** @type {typeof pick.controls} */
  controls: (question, ...rest) => pick.controls(translated(question), ...rest),
  /** @type {(question: Question, answer: number[]) => unknown[]} */
  lines: (question, answer) => pick.lines(translated(question), answer),
};
