// One question's result, drawn as its kind asks.

import { sum } from "../../module/crypto/question.js";
import { h, quoted } from "../common/dom.js";
import { count, decimal, number, percent } from "./format.js";
import { fateOf } from "./headline.js";
import { bar } from "./parts.js";
import { rounds } from "./rounds.js";

/** A ranking of more options has numbers, and not names, above its columns. */
const mostNamedColumns = 6;
const columnsAcross = 4;

/** The options, and then the blank votes as if they were one. */
export function rowsOf(question) {
  const { options, blank } = question;
  return blank === undefined ? options : [...options, { option: "(blank)", total: blank, isBlank: true }];
}

/** As "quorumglass results" words it. */
export function askedSentence({ only_if, weight, only_answers = false }) {
  const conditions = only_if.map(({ question, options }) => `question ${question} is answered “${options.join("” or “")}”`);
  return `Asked only if ${conditions.join(", and ")}. The figures are of the ${weight} who ${only_answers ? "answered" : "were asked"}.`;
}

export function chart(question, weight, view, draw, verdict) {
  const [note, ...contents] = kinds[question.kind](question, question.asked?.weight ?? weight, view, draw);
  const asked = question.asked && h("p.small.asked", quoted(askedSentence(question.asked)));
  return h("div.question.stack", h("div", h("h3", quoted(question.text || "Question")), verdict, asked, h("p.muted.small", note)), contents);
}

/** describe(row) returns [figure, note, part of the whole]. Where there are winners, options come in order, and the others' bars are dimmed. */
function bars(question, describe, rows = question.winners ? byTotal(rowsOf(question)) : rowsOf(question)) {
  return h("ul.chart", rows.map((row) => {
    const [figure, note, part] = describe(row);
    const isDim = row.isBlank || (question.winners ? !question.winners.includes(row.option) : row.place > 1);
    const mark = !row.isBlank && marks[fateOf(question, row)];
    const cost = row.cost !== undefined && h("span.muted.under", `Costs ${number(row.cost)}`);
    return line(row, figure, note, [bar(part, 1, isDim ? ".tall.quiet" : ".tall"), cost], mark && [" ", h(`span.mark.${mark[0]}`, mark[1])]);
  }));
}

const marks = { elected: ["good", "Elected"], funded: ["good", "Funded"], tied: ["warn", "Tied"] };

const byTotal = (rows) => [...rows].sort((a, b) => Boolean(a.isBlank) - Boolean(b.isBlank) || b.total - a.total);

function line({ option }, figure, note, picture, mark) {
  return h("li", h("span", quoted(option || "Average"), mark), h("span.muted", note), h("strong", figure), picture);
}

const largest = (question) => Math.max(1, ...question.options.map(({ total }) => Math.abs(total)));

function spreadOf({ answered, median, variance }, weight) {
  return [
    median !== undefined && `median ${decimal(median)}`,
    variance !== undefined && `standard deviation ${decimal(Math.sqrt(variance))}`,
    answered < weight && `${number(answered)} of ${number(weight)} answered`,
  ].filter(Boolean).join(" · ");
}

const meanOf = ({ mean }) => (mean === undefined ? "–" : decimal(mean));

function pick(question, weight) {
  return [`Each one's votes, as a part of ${question.asked ? "those" : "all who voted"}.`, bars(question, ({ total }) => [percent(total, weight), number(total), total / (weight || 1)])];
}

function motion(question, weight) {
  const [note, ...contents] = pick(question, weight);
  const [ayes, noes] = question.options.map(({ total }) => total);
  return [[note, ayes + noes > 0 && ` Without the abstentions, ${percent(ayes, ayes + noes)} are for.`], ...contents];
}

function scale({ options, steps }, weight) {
  const shade = (step) => ({ "--shade": (step / (steps.length - 1)).toFixed(3) });
  const spread = ({ counts }) => h("div.spread", counts.map((part, step) => part > 0 && h("div", { "--part": part, ...shade(step) })));
  return [
    "The mean, and how the answers were spread.",
    h("ul.chart", options.map((row) => line(row, meanOf(row), "", [spread(row), h("span.muted.under", spreadOf(row, weight))]))),
    matrix("How many gave each answer", steps.map((name, step) => h("span.swatch", shade(step), quoted(name))), options, ({ counts }, step) => number(counts[step])),
  ];
}

function amount({ options }, weight) {
  const under = (row) => h("span.muted.under", [`total ${number(row.total)}`, spreadOf(row, weight)].filter(Boolean).join(" · "));
  return ["The mean of the numbers given.", h("ul.chart", options.map((row) => line(row, meanOf(row), "", under(row))))];
}

function budget(question) {
  const whole = sum(question.options.map(({ total }) => Number(total)));
  return ["Each one's part of all that was shared out.", bars(question, (row) => [percent(row.total, whole), `mean ${meanOf(row)}`, row.total / (whole || 1)])];
}

function quadratic(question) {
  const signed = (total) => (total > 0 ? `+${number(total)}` : number(total).replace("-", "−"));
  const sides = ({ total }) => h("div.sides", bar(Math.max(0, -total), largest(question), ".tall.against"), bar(Math.max(0, total), largest(question), ".tall"));
  return ["Votes for, less votes against.", h("ul.chart", question.options.map((row) => line(row, signed(row.total), "", sides(row))))];
}

function ranking(question) {
  const { kind, options } = question;
  const first = options.filter(({ place }) => place === 1).map(({ option }) => option);
  const inOrder = [...options.keys()].sort((a, b) => options[a].place - options[b].place);
  const rows = inOrder.map((i) => options[i]);
  const method = kind === "ranking" ? "by Schulze's method" : "by Borda count";
  const isNumbered = rows.length > mostNamedColumns;
  const heading = ({ option }, i) => (isNumbered ? [`${i + 1}`, h("span.unseen", `. ${option}`)] : quoted(option));
  const duel = (row, column) => {
    const [other, own] = [inOrder[column], options.indexOf(row)];
    if (other === own) return "–";
    return row.beats[other] > options[other].beats[own] ? h("strong", number(row.beats[other])) : h("span.muted", number(row.beats[other]));
  };
  return [
    [`${first.length > 1 ? "Tied first" : question.winners?.length === 1 && !question.funds && !(question.seats > 1) ? "The winner" : "First"} ${method}: `, first.map((name, i) => [i > 0 && ", ", quoted(name)]), "."],
    bars(question, ({ place, total }) => [`No. ${place}`, count(total, "Borda point"), total / largest(question)], rows),
    kind === "ranking" && matrix("How many put each row above each column", rows.map(heading), rows, duel, isNumbered),
  ];
}

/** One of many columns comes in several tables, each of which fits a phone, and two a sheet of paper. */
export function matrix(caption, columns, rows, cell, isNumbered = false) {
  const table = (label, shown) => h("div.scrolls", { tabindex: "0", role: "group", "aria-label": label }, h("table.matrix",
    h("caption.muted.small", label),
    h("thead", h("tr", h("td"), shown.map((i) => h("th.end", { scope: "col" }, columns[i])))),
    h("tbody", rows.map((row, at) => h("tr", h("th", { scope: "row" }, isNumbered && `${at + 1}. `, quoted(row.option || "Answers")), shown.map((i) => h("td.end", cell(row, i)))))),
  ));
  const all = [...columns.keys()];
  if (all.length <= mostNamedColumns) return table(caption, all);
  const parts = all.filter((i) => i % columnsAcross === 0).map((i) => all.slice(i, i + columnsAcross));
  return h("div.stages", parts.map((part, i) => table(`${caption} (${i + 1} of ${parts.length})`, part)));
}

const kinds = { pick, scale, number: amount, budget, quadratic, ranking, borda: ranking, motion, stv: rounds };
