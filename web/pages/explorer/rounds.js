// A transferable vote's count: a chart to step through, and every stage in tables that fit a phone or a sheet of paper.

import { sum } from "../../module/crypto/question.js";
import { h, quoted } from "../common/dom.js";
import { count, decimal, number } from "./format.js";
import { bar, pager } from "./parts.js";

/** @typedef {import("../../module/quorumglass.js").QuestionResult & {stages: string[][], moves: string[], quota: number}} Count */
/** @typedef {{stage?: number, allStages?: boolean}} View */

const stagesAcross = 3;

/**
 * How things stand after each stage.
 * @param {Count} question
 */
function standings({ options, stages, moves, quota: lastQuota, rule, seats = 1, winners = [] }) {
  const outAt = options.map(({ option }) => moves.findIndex((move) => `${move}.`.startsWith(`${option} is excluded.`)));
  const elected = new Set();
  return stages.map((written, stage) => {
    const totals = written.map(Number);
    const quota = rule === "meek" ? sum(totals) / (seats + 1) : lastQuota;
    const named = `; ${moves[stage].split(". Elected: ").slice(1).join(". Elected: ")}; `;
    const rows = options.map(({ option }, i) => {
      if (winners.includes(option) && named.includes(`; ${option}; `)) elected.add(i);
      const before = Number(stages[stage - 1]?.[i] ?? totals[i]);
      return { option, total: totals[i], before, isElected: elected.has(i), isOut: outAt[i] >= 0 && outAt[i] <= stage, wasOut: outAt[i] >= 0 && outAt[i] < stage };
    });
    const inOrder = [...rows.keys()].sort((a, b) => Number(stages[0][b]) - Number(stages[0][a])).map((i) => rows[i]);
    return { stage, move: moves[stage], quota, rows: inOrder, exhausted: Math.max(0, sum(stages[0].map(Number)) - sum(totals)) };
  });
}

/** @typedef {ReturnType<typeof standings>[number]} Standing */

/**
 * @param {Standing} standing
 * @param {number} longest the total that fills a bar
 */
function stageChart({ rows, quota }, longest) {
  return h("ul.chart.round", rows.filter(({ wasOut }) => !wasOut).map(({ option, total, before, isElected, isOut }) => {
    const change = Math.abs(total - before) >= 0.005 && `${total > before ? "+" : "−"}${decimal(Math.abs(total - before))}`;
    return h("li",
      h("span", quoted(option), " ", isElected && h("span.mark.good", "Elected"), isOut && h("span.mark.plain", "Excluded")),
      h("span.muted", change),
      h("strong", decimal(total)),
      h("div.toward", { "--quota": quota / longest }, bar(total, longest, isElected ? ".tall" : ".tall.quiet")),
    );
  }));
}

/** Leaves out those who were excluded before the first of these stages. @param {Standing[]} some */
function stageTable(some) {
  /** @type {(label: unknown, cell: (standing: Standing) => unknown) => HTMLElement} */
  const line = (label, cell) => h("tr", h("th", { scope: "row" }, label), some.map((standing) => h("td.end", cell(standing))));
  /** @param {Standing["rows"][number]} row */
  const figure = ({ total, isElected, isOut }) => (isOut ? h("span.muted", "out") : isElected ? h("strong", decimal(total), " ✓") : decimal(total));
  return h("table.matrix",
    h("caption.muted.small", some.map(({ stage, move }) => h("div", `Stage ${stage + 1}: `, quoted(move)))),
    h("thead", h("tr", h("td"), some.map(({ stage }) => h("th.end", { scope: "col" }, `Stage ${stage + 1}`)))),
    h("tbody",
      some[0].rows.map(({ option, wasOut }, i) => !wasOut && line(quoted(option), ({ rows }) => figure(rows[i]))),
      line(h("span.muted", "No choice left"), ({ exhausted }) => decimal(exhausted)),
      line(h("span.muted", "Quota"), ({ quota }) => decimal(quota)),
    ),
  );
}

/**
 * Returns a note, and then the contents.
 * @param {Count} question
 * @param {number} _weight
 * @param {View} view
 * @param {() => void} draw
 */
export function rounds(question, _weight, view, draw) {
  const all = standings(question);
  const shown = all[view.stage ?? 0];
  const longest = Math.max(...all.map(({ rows, quota }) => Math.max(quota, ...rows.map(({ total }) => total)))) || 1;
  /** @param {View} change */
  const set = (change) => () => {
    Object.assign(view, change);
    draw();
  };
  const turn = (/** @type {number} */ stage) => stage in all && set({ stage });
  const tables = all.filter(({ stage }) => stage % stagesAcross === 0).map(({ stage }) => stageTable(all.slice(stage, stage + stagesAcross)));
  return [
    `${count(question.seats ?? 1, "seat")} by single transferable vote, under ${question.rule === "meek" ? "Meek's" : "the Scottish"} rule. ` +
      "Whoever reaches the quota is elected, and their surplus passes to their voters' next choices. When there is no surplus, whoever has the fewest votes is excluded, and those pass on.",
    h("div.stack.stepping",
      pager(`Stage ${shown.stage + 1} of ${all.length}`, turn(shown.stage - 1), turn(shown.stage + 1)),
      h("p", { role: "status" }, h("strong", `Stage ${shown.stage + 1}: `), quoted(shown.move), "."),
      stageChart(shown, longest),
      h("p.muted.small", `The line marks the quota, ${decimal(shown.quota)}. Votes with no choice left: ${decimal(shown.exhausted)}.`, Boolean(question.blank) && ` Blank: ${number(question.blank)}.`),
      h("div", h("button", { id: "all-stages", "aria-expanded": String(Boolean(view.allStages)), onclick: set({ allStages: !view.allStages }) }, "Every stage, in tables")),
    ),
    h(view.allStages ? "div.stages" : "div.stages.on-paper", tables),
  ];
}
