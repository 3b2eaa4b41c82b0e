// What a voter has picked so far, and how much of each limit that uses. It stays in view above a long list.

import { spentOn } from "../../module/crypto/question.js";
import { fill, h, quoted } from "../common/dom.js";
import { say, sayNumber } from "../common/say.js";
import { limitsIn } from "./limits.js";
import { isLong } from "./options.js";

/** @import { Question } from "../../module/quorumglass.js" */
/** @typedef {import("./limits.js").Limit & {spent: number}} Use */

/** @param {Question} question */
export const needsBasket = (question) => question.max > 1 && (isLong(question) || limitsIn(question).length > 1);

/** @param {Use} use */
function gauge({ category, costs, spent, most: max }) {
  return h(spent > max ? "div.gauge.over" : "div.gauge",
    h("span", category && [quoted(category.name), " · "], say(costs ? "basket.spent" : "basket.chosen", { spent, max })),
    h("div.meter", h("div", { "--filled": spent / max })),
  );
}

/**
 * @param {Question} question
 * @param {(option: number) => void} remove
 */
export function newBasket(question, remove) {
  const [gauges, summary, contents] = [h("div", { role: "status" }), h("summary"), h("div.stack.tight.contents", { tabindex: "0" })];

  /** @param {number} option */
  const item = (option) => {
    const onclick = () => {
      remove(option);
      summary.focus({ preventScroll: true });
    };
    const text = question.options[option];
    return h("div.item", quoted(text), question.costs && h("span.muted", sayNumber(question.costs[option])),
      h("button", { type: "button", "aria-label": say("ranking.remove", { option: text }), onclick }, "✕"));
  };

  /** A category's limits are folded away until one is broken. @param {Use} use */
  const isInView = ({ category, costs, options, spent, most }) => spent > most || (!category && (Boolean(costs) || most < options.length));

  return {
    element: h("div.purse", gauges, h("details", summary, contents)),
    /** @param {number[]} picks */
    show(picks) {
      const uses = limitsIn(question).map((limit) => ({ ...limit, spent: spentOn(limit, picks) }));
      fill(gauges, uses.filter(isInView).map(gauge));
      fill(summary, say("basket", { count: picks.length }));
      fill(contents, picks.map(item), uses.filter((use) => use.category && !isInView(use)).map(gauge));
    },
  };
}
