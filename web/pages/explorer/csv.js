// A result for a spreadsheet, with the same rows as "quorumglass results --csv".

import { doubt, headlineOf } from "../../module/seal.js";
import { askedSentence, rowsOf } from "./charts.js";
import { fateOf, hasFates } from "./headline.js";
import { groupLabel } from "./words.js";

/** @typedef {import("../../module/quorumglass.js").QuestionResult} Question */
/** @typedef {Question["options"][number]} Option */
/** @typedef {{breakdown?: string, group?: string, ballots: number, weight: Cell, withheld?: boolean, questions?: Question[]}} Group */
/** @typedef {{at: string, from: string, to: string}} Move */
/** @typedef {string | number | undefined} Cell */

const header = ["question", "option", "total", "mean", "median", "variance", "answered", "place", "counts", "group"];

/** Tells Excel that the file is in UTF-8. */
const byteOrderMark = "\ufeff";

/** Where one could begin. In many countries a spreadsheet splits CSV at semicolons, even within quotes. */
const formula = /(^|[;\t\r\n])([ "]*[=+\-@])/g;

/** @param {Group & {groups?: Group[], close_moves?: Move[], quorum_met?: boolean, online_only?: boolean, shut_out?: import("../../module/quorumglass.js").ShutOut, full?: boolean}} result */
export function csvOf(result) {
  const rows = [result, ...(result.groups ?? [])].flatMap(rowsOfGroup);
  const labels = [...new Set(rows.flatMap(({ labelled }) => [...labelled.keys()]))];
  /** For what is true of the whole poll. @type {(label: string, text: string) => void} */
  const addColumn = (label, text) => {
    labels.push(label);
    for (const { labelled, isWithheld } of rows) if (!isWithheld) labelled.set(label, text);
  };
  result.close_moves?.forEach((move, i) => addColumn(`move ${i + 1}`, sentenceOf(move)));
  if (result.online_only) addColumn("counted", "online only, so nothing is decided");
  if (result.quorum_met !== undefined) addColumn("quorum", result.quorum_met ? "met" : "not met, so nothing is decided");
  if (result.shut_out && !(result.full && result.shut_out.one_out)) addColumn("warning", headlineOf(result.shut_out));
  else if (result.full) addColumn("warning", doubt);
  const table = [[...header, ...labels, "ballots", "weight"], ...rows.map(({ cells, labelled, turnout }) => [...cells, ...labels.map((label) => labelled.get(label)), ...turnout])];
  return byteOrderMark + table.map((row) => `${row.map(cell).join(",")}\n`).join("");
}

/** @param {Move} move */
function sentenceOf({ at, from, to }) {
  const shown = (/** @type {string} */ time) => `${time.slice(0, 10)} ${time.slice(11, 19)} UTC`;
  return `At ${shown(at)} the organiser ${Date.parse(to) < Date.parse(from) ? "brought the close forward" : "extended the poll"}, from ${shown(from)} to ${shown(to)}.`;
}

/**
 * @param {Group} group
 * @returns {{cells: Cell[], labelled: Map<string, Cell>, turnout: Cell[], isWithheld?: boolean}[]}
 */
function rowsOfGroup({ breakdown, group: name, ballots, weight, withheld, questions = [] }) {
  const [group, turnout] = [groupLabel(breakdown, name), [ballots, weight]];
  if (withheld) return [{ cells: ["", "(withheld)", ...Array(7).fill(""), group], labelled: new Map(), turnout, isWithheld: true }];
  return questions.flatMap((question) => /** @type {Option[]} */ (rowsOf(question)).map((row, i) => {
    const { option, total, mean, median, variance, answered, place, counts, beats } = row;
    return { cells: [question.text, option, total, mean, median, variance, answered, place, (counts ?? beats)?.join(" "), group], labelled: label(question, row, i), turnout };
  }));
}

/**
 * Names the figures of an option that the fixed columns do not explain.
 * @param {Question} question
 * @param {Option} option
 * @param {number} own its index
 */
function label(question, option, own) {
  const [{ options, steps = [], stages, quota }, { total, place, cost, counts, beats }] = [question, option];
  /** @type {Map<string, Cell>} */
  const labelled = new Map();
  if (place) labelled.set("Borda points", total);
  if (cost !== undefined) labelled.set("cost", cost);
  if (hasFates(question)) labelled.set("outcome", fateOf(question, option));
  stages?.forEach((totals, stage) => labelled.set(`stage ${stage + 1}`, totals[own]));
  if (stages) labelled.set("quota", quota);
  counts?.forEach((weight, step) => labelled.set(`gave ${steps[step]}`, weight));
  beats?.forEach((weight, other) => labelled.set(`above option ${other + 1} (${options[other].option})`, other === own ? "" : weight));
  if (question.asked) labelled.set("asked", askedSentence(question.asked));
  if (question.by_lot || question.too_many_ties) labelled.set("ties", question.by_lot ? "broken by lot" : "too many to follow");
  return labelled;
}

/** @param {Cell} value */
function cell(value = "") {
  const text = typeof value === "string" ? value.replace(formula, "$1'$2") : String(value);
  return /[",\r\n]|^\s/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}
