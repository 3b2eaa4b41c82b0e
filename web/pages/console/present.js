// How many are at a meeting, as the desk, the chair and the room see it. It names nobody.

import { h, notice } from "../common/dom.js";
import { date, number } from "../explorer/format.js";
import { bar } from "../explorer/parts.js";
import { get } from "./api.js";

/**
 * @typedef {{heads: number, weight: any}} Share whose weight is a string of digits
 * @typedef {object} Attendance
 * @property {Share} members
 * @property {Share} present
 * @property {Share} represented
 * @property {Share} together
 * @property {boolean} weighted
 * @property {number} [first_ms]
 * @property {{written?: string, by_heads?: boolean}} rule
 * @property {{needed: any, cast: any, met: boolean}} [quorum]
 */

/** @type {(id: string) => Promise<Attendance>} */
export const readAttendance = (id) => get(`polls/${id}/attendance`, undefined);

/** Whether this roll's meeting takes attendance at all. @param {Attendance} attendance */
export const isTaken = ({ together, quorum }) => together.heads > 0 || Boolean(quorum);

const dayMs = 24 * 3_600_000;

/** @param {Attendance} attendance */
export const staleNotice = ({ first_ms = Infinity }) => first_ms < Date.now() - dayMs
  && notice("warn", `Some have been checked in since ${date(first_ms)}`, "If that was another meeting, end it under Attendance.");

/** @param {Attendance} attendance */
export function quorateNotice({ quorum, rule, weighted }) {
  const unit = !weighted ? "" : rule.by_heads ? " by heads" : " by weight";
  return quorum && h("div", { id: "quorate" }, notice(quorum.met ? "good" : "warn", quorum.met ? "The meeting has its quorum" : "The meeting lacks its quorum",
    `It needs ${number(quorum.needed)}${unit}, and has ${number(quorum.cast)}.`));
}

/** @param {Attendance} attendance */
export function attendanceFigures(attendance) {
  const { members, present, represented, together, weighted, rule } = attendance;
  /** @type {(name: string, share: Share) => unknown} */
  const row = (name, { heads, weight }) => h("tr", h("th", { scope: "row" }, name), h("td.end", number(heads)), weighted && h("td.end", number(weight)));
  return [
    h("table.attendance", { id: "attendance" },
      h("caption.unseen", "Attendance"),
      h("thead", h("tr", h("td"), h("th.end", { scope: "col" }, "Members"), weighted && h("th.end", { scope: "col" }, "Weight"))),
      h("tbody", row("Present", present), row("By proxy", represented), row("In all", together), row("On the roll", members))),
    rule.by_heads ? bar(together.heads, members.heads, ".tall") : bar(Number(together.weight), Number(members.weight), ".tall"),
    quorateNotice(attendance),
    staleNotice(attendance),
  ];
}

/** Is attendanceFigures in one line, for beneath a motion. @param {Attendance} attendance */
export function attendanceLine({ members, together, represented, weighted, quorum }) {
  return h("p.muted", { id: "attendance" },
    `${number(together.heads)} of ${number(members.heads)} members are here`, represented.heads > 0 && `, ${number(represented.heads)} of them by proxy`,
    weighted && `, with ${number(together.weight)} of the ${number(members.weight)} votes`, ". ",
    quorum && h("strong", `The meeting ${quorum.met ? "has" : "lacks"} its quorum of ${number(quorum.needed)}.`));
}
