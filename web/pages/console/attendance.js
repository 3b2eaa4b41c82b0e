// The desk at a meeting's door: checking members in and out, and the quorum.

import { h, quoted } from "../common/dom.js";
import { number, timeOfDay, weighed } from "../explorer/format.js";
import { card, pager, searchBox, table } from "../explorer/parts.js";
import { api, get, save } from "./api.js";
import { button, confirm, editing, form, live } from "./controls.js";
import { attendanceFigures, readAttendance } from "./present.js";
import { may } from "./rights.js";

/** @typedef {{id: number, name?: string, email?: string, member_no?: string, weight: number, attends: string, since_ms?: number, holder?: string}} Attendee */

const selections = [["", "Everyone"], ["present", "Present"], ["represented", "Represented"], ["absent", "Absent"]];

/** @param {Attendee} member */
const labelOf = ({ name, email, member_no }) => name || email || member_no || "";

/** @param {Attendee} member */
function state({ attends, since_ms, holder }) {
  const [tone, word, note] = {
    present: ["good", "Present", [`Since ${timeOfDay(since_ms ?? 0)}`, holder && [". ", quoted(holder), " has their vote until the proxy is withdrawn"]]],
    represented: ["busy", "Represented", ["By ", quoted(holder)]],
  }[attends] ?? ["plain", "Absent", holder && ["Their proxy, ", quoted(holder), ", has not checked in"]];
  return h("div", h(`span.pill.${tone}`, word), note && h("p.muted.small", note));
}

/** @type {(roll: {id: string, weighted: boolean, weight_decimals?: number}, path: string) => unknown} */
function deskCard(roll, path) {
  const view = { selection: "", search: "", page: 0 };
  /** @param {Partial<typeof view>} to */
  const change = (to) => () => {
    Object.assign(view, to);
    list.refresh();
  };
  /** @param {Attendee} member */
  const checkIn = (member) => {
    const present = member.attends !== "present";
    const work = () => api("PUT", `${path}/attendees`, { voter: member.id, present });
    return button(`check-${member.id}`, present ? ".primary" : ".slight", [present ? "Check in" : "Check out", labelOf(member)], work);
  };
  const list = live(async () => {
    const { total, page, first, voters } = await get(`${path}/attendees`, view);
    const last = first + voters.length;
    return [
      h("div.filters", { role: "group", "aria-label": "Which members" }, selections.map(([selection, name]) =>
        h("button", { id: `only-${selection || "all"}`, onclick: change({ selection, page: 0 }), "aria-pressed": String(selection === view.selection) }, name))),
      h("div.folds.door", table("Members", [
        ["Member", (/** @type {Attendee} */ member) => h("div.who", h("strong", quoted(labelOf(member))),
          [member.member_no, member.email].filter((text) => text && text !== labelOf(member)).map((text) => h("span", quoted(text))))],
        roll.weighted && ["Weight", (/** @type {Attendee} */ { weight }) => weighed(weight, roll.weight_decimals), ".wide"],
        ["Attends", state],
        may("help") && [h("span.unseen", "Check in or out"), checkIn, ".end"],
      ].filter(Boolean), voters, "Nobody.")),
      pager(`${number(first + 1)}–${number(last)} of ${number(total)}`, page > 0 && change({ page: page - 1 }), last < total && change({ page: page + 1 })),
    ];
  });
  return card("The desk", h("div.actions", searchBox("Find a member", view, list.refresh),
    may("read") && button("save-attendance", "", "Save the list", () => save(`${roll.id}/attendance`))), list);
}

/** @param {{poll: {id: string, weighted: boolean}, path: string}} context */
export async function attendanceTab({ poll: roll, path }) {
  const { rule, weighted } = await readAttendance(roll.id);
  const edit = editing(rule, "quorum");
  const ends = "Everybody is checked out, and every proxy ends. Each giver then needs their new link, since the old one stays dead. Save the list first, if the minutes need it. Open votes stay open.";
  const end = () => confirm("End the meeting?", ends, "End it", () => api("DELETE", `${path}/attendance`).then(() => "The meeting has ended."));
  return h("div.columns",
    h("div.stack", deskCard(roll, path)),
    h("div.stack",
      card("Attendance", null, live(async () => attendanceFigures(await readAttendance(roll.id)), 1000)),
      may("run") && card("The meeting", null,
        form("set-quorum", "Set the quorum", () => api("PUT", `${path}/quorum`, rule).then(() => "The quorum is set."),
          edit.text("written", "Quorum", `Who must be present or represented: a ${weighted ? "weight" : "number"}, or a share such as 50%.`, { autocomplete: "off" }),
          weighted && edit.tick("by_heads", "Count heads, and not weight", "")),
        h("div.actions", button("end-meeting", "", "End the meeting…", end)))));
}
