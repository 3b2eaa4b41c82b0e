// Each question's result with the groups of a breakdown side by side.

import { sum } from "../../module/crypto/question.js";
import { h, quoted } from "../common/dom.js";
import { matrix, rowsOf } from "./charts.js";
import { decimal, number, percent } from "./format.js";
import { card } from "./parts.js";

/** @import { QuestionResult, Result } from "../../module/quorumglass.js" */
/** @typedef {(row: QuestionResult["options"][number], question: QuestionResult, weight: number) => string} Figure */

/** @type {[string, Figure]} */
const share = ["Part of the group's votes", ({ total }, _, weight) => percent(total, weight)];
/** @type {[string, Figure]} */
const mean = ["Mean", (row) => (row.mean === undefined ? "–" : decimal(row.mean))];
/** @type {[string, Figure]} */
const place = ["Place", (row) => String(row.place)];

/** For each kind, a figure that can be compared between groups of different sizes. @type {Record<string, [string, Figure]>} */
const figures = {
  pick: share, motion: share, scale: mean, number: mean, ranking: place, borda: place,
  budget: ["Part of all that the group shared out", ({ total }, { options }) => percent(total, sum(options.map((row) => Number(row.total))))],
  quadratic: ["Mean of the votes for, less those against", ({ total }, _, weight) => decimal(Number(total) / weight)],
};

/** @param {Result} result */
export function crossTabs(result) {
  const { groups = [], questions } = result;
  const released = groups.filter(({ withheld }) => !withheld);
  /** @type {(breakdown: string | undefined, i: number) => HTMLElement} */
  const table = (breakdown, i) => {
    const columns = [{ ...result, group: "Everyone" }, ...released.filter((group) => group.breakdown === breakdown)];
    const [what, figure] = figures[questions[i].kind];
    const rows = rowsOf(questions[i]);
    const titles = columns.map(({ group, ballots, weight }) => [quoted(group), h("div", `${number(ballots)} voted`), weight !== ballots && h("div", `weight ${number(weight)}`)]);
    /** @type {(row: object, column: number) => string} */
    const cell = (row, column) => {
      const { questions: own = [], weight } = columns[column];
      return figure(rowsOf(own[i])[rows.indexOf(row)], own[i], own[i].asked?.weight ?? weight);
    };
    return matrix(`${what}, by ${breakdown ?? "group"}`, titles, rows, cell);
  };
  const breakdowns = [...new Set(released.map(({ breakdown }) => breakdown))];
  return released.length > 0 && card("The groups side by side", released.length < groups.length && h("span.muted.small", "Without those that are withheld"),
    questions.map(({ text }, i) => h("div.question.stack.cross-tab", h("h3", quoted(text || "Question")), breakdowns.map((breakdown) => table(breakdown, i)))));
}
