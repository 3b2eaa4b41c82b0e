// The list of the organiser's polls.

import { h, quoted } from "../common/dom.js";
import { count, date, number } from "../explorer/format.js";
import { bar, card, heading, table } from "../explorer/parts.js";
import { api, get } from "./api.js";
import { button, go, live } from "./controls.js";
import { may } from "./rights.js";
import { fundingCard } from "./settings.js";

const stages = {
  draft: ["plain", "Draft"],
  launching: ["warn", "Launching"],
  opening: ["warn", "Opening"],
  open: ["busy", "Open"],
  counting: ["work", "Counting"],
  complete: ["good", "Result ready"],
  failed: ["bad", "No result"],
};

export function stagePill(poll) {
  const { stage, cancelled, set_aside, is_roll, opens_ms } = poll;
  if (is_roll && stage !== "draft") return h("span.pill.plain", stage === "failed" ? "Ended by a reset" : "Standing roll");
  if (poll.marked_aside) return h("span.pill.plain", "Set aside");
  if (stage === "open" && opens_ms > Date.now()) return h("span.pill.plain", "Opens later");
  if (stage === "complete" && poll.locked) return h("span.pill.warn", "Locked until released");
  const [tone, label] = cancelled ? ["plain", set_aside ? "Set aside" : "Cancelled"] : stages[stage];
  return h(`span.pill.${tone}`, label);
}

export const nounOf = ({ is_roll, is_election }) => (is_roll ? "roll" : is_election ? "election" : "poll");

export const titleOf = (poll) => quoted(poll.title || `Untitled ${nounOf(poll)}`);

function howItGoes() {
  const step = (title, text) => h("li", h("strong", title), h("span.muted.small", text));
  return card("How it goes", null, h("ol.steps",
    step("Write the poll", "See it as a voter would, before anybody does."),
    step("Import your voters", "From a spreadsheet, which stays in this console."),
    step("Send each their link", "By email or letter. Remind those who have not voted."),
    step("Share the result", "Votes stay encrypted. Only their totals are opened."),
  ));
}

function pollList({ polls: all }) {
  const isInADraft = ({ for_election, stage }) => stage === "draft" && all.some(({ id }) => id === for_election);
  const polls = all.filter((poll) => !poll.in_meeting && !poll.part_of && !isInADraft(poll)); // which their roll or their election shows
  if (polls.length === 0) return !may("run") && h("p.empty", "There is no poll yet.");
  const turnout = ({ voted, on_paper = 0, voters, is_roll, takes_paper, has_paper }) => is_roll ? count(voters, "member") : voters > 0 && h("div.turnout", bar(voted + on_paper, voters),
    h("span", number(voted + on_paper), h("span.muted", ` of ${number(voters)}`, takes_paper && !has_paper && ", online")));
  return h("section.card", table("Your polls", [
    ["Poll", (poll) => h("a.row-link", { href: `#/poll/${poll.id}` }, titleOf(poll))],
    ["State", (poll) => (poll.danger ? h("span.pill.bad", "At risk") : stagePill(poll)), ".stage"],
    ["Turnout", turnout, ".wide.turnout-column"],
    ["Closes", ({ closes_ms, is_roll }) => !is_roll && closes_ms && date(closes_ms), ".wide.end.when"],
  ], polls));
}

export function pollsPage({ network, polls, demo }) {
  const create = async () => go(`poll/${await api("POST", "polls")}`);
  const isNewcomer = may("run") && polls.every(({ stage }) => stage === "draft");
  return [
    h("div.top", heading("Your polls", may("run") && "Drafts are saved as you type."), may("run") && h("div.actions",
      button("new-roll", "", "New standing roll, for meetings", async () => go(`poll/${await api("POST", "rolls")}`)),
      button("new-election", "", "New election, of several contests", async () => go(`poll/${await api("POST", "elections")}`)), button("new-poll", ".primary", "New poll", create))),
    live(async () => pollList(await get("home"))),
    isNewcomer && howItGoes(),
    isNewcomer && !demo && fundingCard(network),
  ];
}
