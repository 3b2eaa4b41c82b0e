// A pick's costs and categories, in words.

import { limitsOf, shapeOf, spentOn } from "../../module/crypto/question.js";
import { h, quoted } from "../common/dom.js";
import { say } from "../common/say.js";

/**
 * @typedef {import("../../module/quorumglass.js").Question} Question
 * @typedef {{category?: {name: string}, options: number[], costs?: number[], least: number, most: number}} Limit
 */

/** @type {(question: any) => Limit[]} */
export const limitsIn = (question) => limitsOf(shapeOf(question));

/** @param {Limit} limit */
function demand({ options, costs, least: min, most: max }) {
  if (costs) return say("pick.cap", { max });
  if (max === 1) return say(min === 1 ? "pick.one" : "pick.oneOrNone");
  if (min === max) return say("pick.exactly", { max });
  if (max === options.length) return say(min === 0 ? "pick.any" : "pick.atLeast", { min });
  return say(min === 0 ? "pick.upTo" : "pick.between", { min, max });
}

/** @param {Question} question */
export function demandsOf(question) {
  const [all, ...others] = limitsIn(question);
  // To pick none is to abstain, so "at least 1" would mislead.
  const least = question.optional && all.least === 1 && all.most > 1 ? 0 : all.least;
  const demands = [{ ...all, least }, ...others].map((limit) => [limit.category ? [h("br"), quoted(limit.category.name), ": "] : " ", demand(limit)]);
  return [question.optional && say("form.optional"), demands];
}

/**
 * Too much comes before too little, since it is said at once.
 * @param {Question} question
 * @param {number[]} picks
 */
export function complaintAbout(question, picks) {
  const limits = question.optional && picks.length === 0 ? [] : limitsIn(question).map((limit) => ({ ...limit, spent: spentOn(limit, picks) }));
  const broken = limits.find(({ spent, most }) => spent > most) ?? limits.find(({ spent, least }) => spent < least);
  if (!broken) return undefined;
  const { category, costs, spent, least: min, most: max } = broken;
  const where = category ? `\u2068${category.name}\u2069: ` : "";
  if (spent > max) return { text: where + (costs ? say("amount.tooMuch", { spent, max }) : say("pick.tooMany", { given: spent, max })), isUrgent: true };
  return { text: picks.length === 0 ? say("form.unanswered") : where + say("pick.tooFew", { min }) };
}
