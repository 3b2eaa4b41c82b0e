// Turns questions as an organiser writes them into those of a request. The defaults are the command's.

import { motionOptions } from "./count/sides.js";
import { kinds } from "./crypto/question.js";
import { parseShare } from "./numbers.js";
import { q } from "./prover/field.js";
import { checkScale } from "./organising/scales.js";

/** @import { Asked, Option } from "./organiser.js" */

/** @type {(option: string | Option) => Option} */
function optionOf(option) {
  if (typeof option === "string") return { text: option };
  const { text, description, link, picture, cost, category, ...rest } = option;
  if (!text || Object.keys(rest).length > 0) throw new TypeError(`an option has a text, and any of description, link, picture, cost and category; not ${JSON.stringify(Object.keys(option))}`);
  return { text, description: description ?? undefined, link: link ?? undefined, picture: picture ?? undefined, cost, category: category ?? undefined }; // as a database gives them, they may be null
}

/** @type {(question: Asked) => Option[]} */
export function optionsOf(question) {
  const listed = (question.options ?? []).map(optionOf);
  const worded = [question.for, question.against, question.abstain].map((side) => (side ? optionOf(side) : undefined));
  if (question.kind !== "motion") {
    if (worded.some(Boolean)) throw new TypeError('only the kind "motion" has for, against and abstain');
    return listed;
  }
  const texts = motionOptions(listed.map(({ text }) => text), worded.map((side) => side?.text));
  return texts.map((text, side) => listed[side] ?? worded[side] ?? { text });
}

/** How many of so many candidates one ballot can rank. @param {number} options */
function mostPlaces(options) {
  let places = 0;
  while (places < options && BigInt(options + 1) ** BigInt(places + 1) < BigInt(q)) places++;
  return places;
}

/** @type {(question: Asked, options: number) => {min?: number, max?: number}} */
function rangeOf({ kind = "pick", min, max, points, maxCost, categories }, options) {
  if (kind === "stv") return { min: min ?? 1, max: max ?? mostPlaces(options) };
  if (points) return { min: min ?? 1, max };
  if (max !== undefined || (kind !== "pick" && kind !== "motion")) return { min, max };
  return { min: min ?? 1, max: maxCost || categories ? options : Math.max(min ?? 1, 1) };
}

/** @type {(question: Asked, options: Option[]) => {maxCost?: number}[]} */
function categoriesOf({ kind = "pick", categories = {} }, options) {
  if (Array.isArray(categories)) return categories; // as a Poll's question has them
  const names = new Set(options.flatMap(({ category }) => (kind === "pick" && category) || []));
  const limits = new Map(Object.entries(categories));
  for (const [name, { max, maxCost }] of limits) {
    if (!names.has(name)) throw new RangeError(`no option of a pick is in the category "${name}"`);
    if (max === 0 || maxCost === 0) throw new RangeError(`nothing of the category "${name}" is allowed: leave its options out, or its limit`);
  }
  return [...names].map((name) => {
    const own = [...options.keys()].filter((i) => options[i].category === name);
    return { ...limits.get(name), name, options: own, max: Math.min(limits.get(name)?.max ?? 0, own.length) };
  });
}

/** Returns a Question as the log has it. @param {Asked} question */
export function requestedQuestion(question) {
  const { kind = "pick", rule, majority, maxCost, funds } = question;
  if (!kinds.includes(kind)) throw new TypeError(`"${kind}" is not a kind of question`);
  if (rule !== undefined && (kind !== "stv" || !["scottish", "meek"].includes(rule))) throw new TypeError('only the kind stv has a rule, which is "scottish" or "meek"');
  checkScale(question);
  const options = optionsOf(question);
  if ((question.seats || funds || kind === "stv") && new Set(options.map(({ text }) => text)).size < options.length) throw new RangeError("winners are named by their texts, so no two options may have the same");
  const categories = categoriesOf(question, options);
  const costs = question.costs ?? options.flatMap(({ cost }) => cost ?? []);
  if ((costs.length > 0 || maxCost || funds || categories.some((category) => category.maxCost)) && costs.length !== options.length) {
    throw new RangeError("a question with costs, a maxCost or funds needs a cost for every option");
  }
  if ([funds, ...costs].some((amount) => typeof amount === "number" && amount > Number.MAX_SAFE_INTEGER)) throw new RangeError("give a cost or funds above 2^53 as a string of digits, since a number rounds it");
  return {
    ...Object.fromEntries(Object.entries(question).filter(([key]) => !["for", "against", "abstain", "onlyIf", "majorityOf"].includes(key))),
    ...(question.onlyIf?.length && { optional: true }),
    ...rangeOf(question, options.length),
    kind: kind === "pick" ? undefined : kind[0].toUpperCase() + kind.slice(1),
    options: options.map(({ text }) => text),
    costs,
    categories,
    majority: majority === undefined ? undefined : parseShare(majority),
    rule: rule === "meek" ? "Meek" : undefined,
  };
}
