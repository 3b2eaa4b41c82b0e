// The limits of a pick: "What a request must have" in docs/cryptography-3-ballots.md.
import { list, need } from "../../bytes.js";

/** @typedef {{options: number[], min: number, max: number, maxCost: number}} Category */
/** @typedef {{options: number, min: number, max: number, costs: number[], maxCost: number, categories: Category[]}} Pick */

/** @param {number[]} costs */
const rising = (costs) => costs.sort((a, b) => a - b);

/** @type {(costs: number[], cap: number) => boolean} */
const affordable = (costs, cap) => cap === 0 || costs.reduce((sum, cost) => sum + cost, 0) <= cap;

/**
 * Throws unless the costs, caps and categories are well formed, and allow something to be picked.
 * @param {Pick} pick
 */
export function checkPickLimits(pick) {
  const { options, costs, maxCost, categories } = pick;
  const caps = [maxCost, ...categories.map((category) => category.maxCost)];
  need([...costs, ...caps].every((cost) => cost < 2 ** 39), "a cost or a cap is too large");
  need(costs.length === (caps.some(Boolean) ? options : 0), "there must be a cost for each option just if there is a cap");
  const grouped = categories.flatMap((category) => category.options);
  need(new Set(grouped).size === grouped.length, "an option is in two categories");
  for (const { options: own, min, max } of categories) {
    need(own.length > 0 && own.every((option, i) => option < (own[i + 1] ?? options)), "a category has the wrong options");
    need(min <= (max || own.length) && max <= own.length, "a category has the wrong range");
  }
  need(canBeMet(pick, new Set(grouped)), "no picks meet a question's limits");
}

/**
 * Tries the cheapest answer: what each category demands, and then the cheapest of what else is allowed.
 * @param {Pick} pick
 * @param {Set<number>} grouped the options that are in some category
 */
function canBeMet({ options, min, max, costs, maxCost, categories }, grouped) {
  const all = list(options, (option) => costs[option] ?? 0);
  const allowed = all.filter((_, option) => !grouped.has(option));
  const picked = [];
  for (const category of categories) {
    const cheapest = rising(category.options.map((option) => all[option])).slice(0, category.max || undefined);
    const withinCap = cheapest.filter((_, i) => affordable(cheapest.slice(0, i + 1), category.maxCost));
    if (withinCap.length < category.min) return false;
    picked.push(...withinCap.slice(0, category.min));
    allowed.push(...withinCap.slice(category.min));
  }
  const lacking = Math.max(0, Math.max(min, 1) - picked.length);
  return lacking <= allowed.length && picked.length <= max && affordable([...picked, ...rising(allowed).slice(0, lacking)], maxCost);
}
