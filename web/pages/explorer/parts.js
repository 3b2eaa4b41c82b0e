// Pieces that several of the explorer's pages use.

import { closesMsOf, nameOf, rollSizeOf } from "../../module/records.js";
import { h, quoted } from "../common/dom.js";
import { number } from "./format.js";
import { since, until } from "./live.js";
import { isCancelled, titleOf } from "./words.js";

export const stages = {
  Drawing: { label: "Drawing", tone: "warn", deadline: "Draw due" },
  KeyGen: { label: "Making key", tone: "warn", deadline: "Key due" },
  Voting: { label: "Voting", tone: "busy", deadline: "Closes" },
  Decrypting: { label: "Decrypting", tone: "work", deadline: "Result due" },
  Publishing: { label: "Publishing", tone: "work", deadline: "Result due" },
  Complete: { label: "Complete", tone: "good" },
  Failed: { label: "Failed", tone: "bad" },
};

export function stagePill(job) {
  const { label, tone } = isCancelled(job) ? { label: "Cancelled", tone: "plain" } : stages[nameOf(job.stage)];
  return h(`span.pill.${tone}`, label);
}

export function deadlineOf(job) {
  if (job.final) return `Ended ${since(job.final.timeMs)}`;
  const stage = nameOf(job.stage);
  const isSealing = stage === "Voting" && Number(job.deadlineMs) > closesMsOf(job);
  return `${isSealing ? "Closed; seal due" : stages[stage].deadline} ${until(job.deadlineMs)}`;
}

export function heading(title, lead) {
  document.title = `${title} · Quorumglass`;
  return h("div.heading", h("h1", title), h("p.muted", lead));
}

/** Takes [label, figure, note] for each tile. */
export function tiles(...figures) {
  return h("dl.tiles", figures.map(([label, figure, note]) => h("div.card", h("dt", label), h("dd.figure", figure), h("dd.muted", note))));
}

export function card(title, aside, ...contents) {
  return h("section.card.stack", h("div.card-head", h("h2", title), aside), contents);
}

/** Only for the eye: the figure must be given beside it. */
export function bar(part, whole, classes = "") {
  return h(`div.bar${classes}`, h("div", { "--filled": Math.min(1, part / (whole || 1)).toFixed(4) }));
}

/** Columns are [heading, cell(row), classes], and the class "wide" hides one on phones. */
export function table(caption, columns, rows, whenEmpty) {
  if (rows.length === 0) return h("p.empty", whenEmpty);
  return h("table",
    h("caption.unseen", caption),
    h("thead", h("tr", columns.map(([title, , classes = ""]) => h(`th${classes}`, { scope: "col" }, title)))),
    h("tbody", rows.map((row) => h("tr", columns.map(([, cell, classes = ""]) => h(`td${classes}`, cell(row)))))),
  );
}

export function pollTable(caption, jobs, whenEmpty) {
  const title = (job) => h("a.row-link", { href: `/polls/${Number(job.id)}` }, quoted(titleOf(job.id, job.requested.spec.title)));
  const turnout = (job) => {
    const [ballots, voters] = [job.turnout?.ballots ?? 0, rollSizeOf(job)];
    return h("div.turnout", bar(ballots, voters), h("span", number(ballots), h("span.muted", ` of ${number(voters)}`)));
  };
  return table(caption, [
    ["No.", (job) => job.id, ".id.wide"],
    ["Poll", (job) => [title(job), h("p.narrow.muted", `${number(job.turnout?.ballots)} voted · ${deadlineOf(job)}`)]],
    ["Stage", stagePill, ".stage"],
    ["Turnout", turnout, ".wide.turnout-column"],
    ["Deadline", deadlineOf, ".wide.end.when"],
  ], jobs, whenEmpty);
}

/** Buttons to either side of a label. A missing action leaves its button in place, for the focus. */
export function pager(label, previous, next) {
  const button = (text, onclick) => h("button", { onclick: onclick || null, "aria-disabled": String(!onclick) }, text);
  return (previous || next) ? h("div.pager", h("span.muted", label), button("Previous", previous), button("Next", next)) : null;
}

/** Cuts a list into pages, and keeps view.page within them. */
export function paged(items, size, view, draw) {
  view.page = Math.max(0, Math.min(view.page, Math.ceil(items.length / size) - 1));
  const first = view.page * size;
  const shown = items.slice(first, first + size);
  const turn = (by) => () => {
    view.page += by;
    draw();
  };
  const label = `${number(first + 1)}–${number(first + shown.length)} of ${number(items.length)}`;
  return { shown, controls: pager(label, first > 0 && turn(-1), first + size < items.length && turn(1)) };
}

export function searchBox(label, view, draw) {
  const oninput = (event) => {
    Object.assign(view, { page: 0, search: event.target.value.trim().toLowerCase() });
    draw();
  };
  return h("input", { type: "search", "aria-label": label, placeholder: label, oninput });
}

/** An operator's short name, with colours of its own to know it by. */
export function operatorLink(identity) {
  const hue = (at) => Math.round(parseInt(identity.slice(at, at + 2), 16) * (360 / 256));
  return h("a.operator", { href: `/operators/${identity}`, "--hue-a": hue(0), "--hue-b": hue(2) }, h("code", identity.slice(0, 8)));
}
