// Making a standing roll, and changing one of its members.

import { facts, fill, h, notice, quoted } from "../common/dom.js";
import { count, number } from "../explorer/format.js";
import { card } from "../explorer/parts.js";
import { api, Problem, saveOver } from "./api.js";
import { button, closeDialog, confirm, editing, form } from "./controls.js";
import { endingOf } from "./ending.js";
import { groupFields } from "./groups.js";
import { languagesCard } from "./languages.js";
import { saveSoon } from "./saving.js";

/** @typedef {import("./times.js").Status & {versions: object, weighted?: boolean, numbered?: boolean, breakdowns?: string[], groups?: {group: string}[]}} Roll */

/** @param {{poll: Roll, path: string}} context */
export function aboutRollTab({ poll: { id, plan, versions }, path }) {
  const changed = () => {
    fill(document.querySelector("h1"), plan.title || "Untitled roll");
    saveSoon(() => saveOver(versions, `${path}/plan`, plan));
  };
  const edit = editing(plan, "poll", changed);
  return h("div.columns",
    h("div.stack",
      card("About the roll", null,
        edit.text("title", "Name", "Members see it in the message with their link.", { placeholder: "Harbour Club" }),
        h("div.fields", edit.text("organiser", "Who is asking", "", {}), edit.text("contact", "How members can reach you", "", {})),
        edit.tick("unlisted", "Leave its polls out of the public list.", "That does not make them secret."),
        h("details", h("summary", { id: "more" }, "More settings"), h("div.stack",
          edit.number("committee", "Computers that guard each poll's key", "If empty: 21, or 31 for a poll of over a week. A small network has fewer.", "")))),
      languagesCard(plan, path, changed),
      h("div.actions", h("a.button.primary", { href: `#/poll/${id}/import` }, "Next: members"))),
    card("One link for every vote", null,
      h("p.small", "Each member gets a link once. It serves for every motion at a meeting, and every poll between meetings. Members can join and leave at any time.")));
}

/**
 * Launches the draft that was reviewed, and waits for it to open.
 * @type {(path: string, review: {version: string, price: number}) => Promise<void>}
 */
export async function launch(path, { version, price }) {
  await api("POST", `${path}/launch?version=${version}`, price);
  dispatchEvent(new Event("changed"));
  await api("POST", `${path}/opening`).catch(() => {}); // the poll's own page says what is wrong
}

/** @type {(review: {voters: number, groups?: string[], warnings?: string[], least_price: number, version: string, price: number}, path: string) => unknown} */
export function rollReview(review, path) {
  return [
    review.warnings?.map((warning) => notice("warn", "Check this first", warning)),
    card("Ready to make the roll", null,
      facts(["Members", number(review.voters)], ["Groups", review.groups ? quoted(review.groups.join(", ")) : "None"], ["Price", `From ${count(review.least_price, "coin")}, and then each poll's own`]),
      h("p.muted.small", "No group can be added afterwards. No mail is sent until you say so."),
      h("div.actions", button("launch", ".primary", "Make the roll", () => launch(path, review)))),
  ];
}

/**
 * What a member's dialog has beyond a voter's.
 * @type {(member: {id: number, group?: string}, name: string, roll: Roll, path: string, next: () => Promise<string>) => unknown[]}
 */
export function membership(member, name, roll, path, next) {
  const had = member.group || (roll.groups && "(no group)");
  const terms = { voter: member.id, weight: "", group: had };
  const edit = editing(terms, "terms");
  const change = async () => {
    if (!terms.weight.trim() && terms.group === had) throw new Problem("That changes nothing, so their link stays. Give another weight or group.");
    await api("PUT", `${path}/member`, { ...terms, group: terms.group === had ? "" : terms.group }); // a colleague may have changed it since
    closeDialog();
    return `That is changed, and the old link ${(await endingOf(roll)).outcome}. ${await next()}`;
  };
  const remove = async () => confirm(`Remove ${name}?`, (await endingOf(roll)).warning, "Remove them", async () => {
    await api("DELETE", `${path}/member`, { voter: member.id });
    return `${name} is no longer a member.`;
  });
  return [
    h("hr"),
    h("details", h("summary", { id: "terms" }, roll.groups ? "Change their weight or group" : "Change their weight"),
      form("change-terms", "Change it, with a new link", change,
        edit.text("weight", "New weight", "If empty, it stays the same.", { inputmode: "decimal" }),
        roll.groups && groupFields(roll, terms, "terms-group"),
        !roll.plan.votes_may_show && edit.tick("votes_may_show", "Their vote may show.", "Needed if the weights are unequal."))),
    h("div.actions", button("remove-member", "", "Remove from the roll…", remove)),
  ];
}
