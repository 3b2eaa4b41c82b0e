// An election's paper ballots: striking off those who sent one, and then their count.

import { fill, h, notice, quoted } from "../common/dom.js";
import { count, number } from "../explorer/format.js";
import { card, table } from "../explorer/parts.js";
import { api, get, save } from "./api.js";
import { button, confirm, editing, filePicker, form, go, reload } from "./controls.js";
import { may } from "./rights.js";

/** @import { Result } from "../../module/quorumglass.js" */
/**
 * @typedef {{name?: string, email?: string, member_no?: string, set_aside: string, only: string}} Sender
 * @typedef {{text: string, options: {option: string, total: string}[], blank?: string}} Question
 * @typedef {{contest: string, papers: string, weight?: string, questions: Question[], struck_off: number, struck_weight: string, few?: boolean}} Count
 * @typedef {{has_list: boolean, struck_off: number, set_aside: Sender[], all_set_aside: number, apart?: Sender[], all_apart: number, counts: Count[], failed?: string[], digest?: string, outdated?: boolean, version: string}} State
 */

/** @param {import("./election.js").Context} context */
export async function paperTab({ poll: { id }, path }) {
  /** @type {State} */
  const state = await get(`${path}/paper`, undefined);
  return h("div.stack", sendersCard(id, state), state.has_list && countCard(id, state));
}

/** @type {(id: string, state: State) => HTMLElement} */
function sendersCard(id, { has_list, struck_off, set_aside, all_set_aside, apart = [], all_apart, version }) {
  const faults = h("div", { id: "paper-faults", role: "status" });
  /** @param {Blob} file */
  const strike = async (file) => {
    /** @type {string[]} */
    const found = await api("PUT", `polls/${id}/paper/senders?version=${version}`, file);
    if (found.length === 0) return reload();
    fill(faults, notice("bad", "This list was not taken", h("ul", found.map((fault) => h("li", quoted(fault))))));
  };
  /** @param {Sender} sender */
  const who = ({ name, email, member_no }) => h("div.who", h("strong", quoted(name ?? email ?? member_no)), h("span", quoted([member_no, name && email].filter(Boolean).join(" · "))));
  return card("1. Who sent a paper", has_list && h("span.pill.good", { id: "struck-off" }, `${number(struck_off)} struck off`),
    h("p.small", "Before you open any, list the members who sent one, by member number, address or name. Whoever voted online in any contest, or had a proxy do so, is named here. No link changes."),
    all_set_aside > 0 && [
      notice("warn", `Set aside ${count(all_set_aside, "paper")}, unopened`, all_set_aside > set_aside.length && `These are the first ${set_aside.length}. Save the list for the others.`),
      h("div", { id: "set-aside" }, table("Papers to set aside", [["Member", who], ["Because they", (/** @type {Sender} */ sender) => sender.set_aside.replace(/^was /, "were ")]], set_aside, "")),
    ],
    all_apart > 0 && [
      notice("warn", `Open ${count(all_apart, "paper")} apart from the rest`, "The contests closed at different times, and the roll changed in between. Cross out the other contests on each. ",
        all_apart > apart.length && `These are the first ${apart.length}. Save the list for the others.`),
      h("div", { id: "apart" }, table("Papers that count in part", [["Member", who], ["Counts only in", (/** @type {Sender} */ sender) => quoted(sender.only)]], apart, "")),
    ],
    faults,
    h("div.actions",
      may("run") && filePicker("senders", has_list ? "" : ".primary", has_list ? "Replace the whole list" : "Choose the list", ".csv,.tsv,.txt,.xlsx", strike),
      may("run") && !has_list && button("no-paper", "", "No paper came", () => strike(new Blob(["name"]))),
      has_list && button("save-senders", "", "Save it, with each one's fate", () => save(`${id}/paper/senders`, undefined))));
}

/** @type {(contest: Count, i: number) => HTMLElement} */
function countFields(contest, i) {
  const figure = { inputmode: "decimal", autocomplete: "off", required: contest.struck_off > 0, disabled: !may("run") };
  const [edit, isWeighted] = [editing(contest, `paper${i}`), contest.weight !== undefined];
  return h("fieldset.part.stack.tight", h("legend", quoted(contest.contest)),
    h("p.muted.small", `${count(contest.struck_off, "voter is", "voters are")} struck off`, isWeighted ? `, of weight ${contest.struck_weight}. Give each total as a weight.` : ".",
      contest.few && " With so few, the totals may show how they voted."),
    h("div.fields", edit.text("papers", "Papers, less any spoilt", "", figure), isWeighted && edit.text("weight", "Their weight", "", figure)),
    contest.questions.map((question, q) => [
      question.text !== contest.contest && h("p", quoted(question.text)),
      h("div.fields",
        question.options.map((option, o) => editing(option, `paper${i}-q${q}-o${o}`).text("total", quoted(option.option), "", figure)),
        question.blank !== undefined && editing(question, `paper${i}-q${q}`).text("blank", "Left blank", "", figure)),
    ]));
}

/** @type {(id: string, state: State) => HTMLElement} */
function countCard(id, { counts, failed, digest, outdated, version }) {
  const text = `The results then have these totals, and name the winners.${digest ? " This takes the place of the earlier count, and the log shows both." : ""}`;
  const sign = () => confirm("Sign this count?", text, "Sign it", async () => {
    await api("PUT", `polls/${id}/paper/count?version=${version}`, counts);
    go(`poll/${id}/result`);
  });
  return card("2. The count", h(`span.pill.${digest && !outdated ? "good" : "warn"}`, { id: "paper-state" }, digest ? (outdated ? "Out of date" : "Signed") : "To come"),
    outdated && notice("warn", "The list has changed since the count was signed", "There are no results until you sign again. Withdraw any that you have published."),
    failed && notice("warn", "These have no online result, so no paper can be added to them", quoted(failed.join("; "))),
    may("run") ? form("sign-paper", "Sign the count…", sign, counts.map(countFields)) : counts.map(countFields),
    digest && !outdated && h("div.actions", button("save-return", "", "Save the signed count", () => save(`${id}/paper/return`, undefined))));
}

/** A contest's online, paper and combined totals. @param {Result} result */
export function partsCard({ online, paper, questions, groups }) {
  if (!online || !paper) return null;
  /** @param {number} q */
  const rowsOf = (q) => {
    const parts = [online.questions[q], paper.questions[q], questions[q]];
    const options = questions[q].options.map(({ option }, o) => [option, ...parts.map((part) => part.options[o].total)]);
    return paper.questions[q].blank === undefined ? options : [...options, ["(blank)", ...parts.map(({ blank }) => blank)]];
  };
  const figures = ["Online", "Paper", "Combined"].map((name, i) => [name, (/** @type {any[]} */ row) => (row[i + 1] === undefined ? "–" : number(row[i + 1])), ".end"]);
  return card("Online and paper", h("span.muted.small", `${number(online.ballots)} online, ${number(paper.ballots)} on paper`),
    h("div.stack", { id: "parts" }, questions.map(({ text }, q) => table(text, [[quoted(text), (/** @type {any[]} */ row) => quoted(row[0])], ...figures], rowsOf(q), ""))),
    h("p.muted.small", "Only the online figures can be proved. The paper totals are your signed word, and the combined ones rest on that.", groups && " Groups have only their online votes."));
}
