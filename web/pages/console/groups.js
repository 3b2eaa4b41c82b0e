// Choosing a member's group in each of a roll's columns.

import { editing } from "./controls.js";

/** @typedef {{breakdowns?: string[], groups?: {breakdown?: string, group: string}[]}} Grouped */

const joint = " | ";

/**
 * Edits member.group. A member who has none yet is given none unasked, since it decides what they may vote in.
 * @type {(poll: Grouped, member: {group?: string}, prefix: string) => unknown[]}
 */
export function groupFields({ groups, breakdowns = groups ? [undefined] : [] }, member, prefix) {
  const cell = breakdowns.length > 1 ? (member.group?.split(joint) ?? []) : [member.group];
  const edit = editing(cell, prefix, () => (member.group = cell.join(joint)));
  return breakdowns.map((name, i) => {
    const names = (groups ?? []).filter(({ breakdown }) => breakdown === name).map(({ group }) => group);
    // A breakdown of one group has no turnout, and so no list to choose from.
    if (names.length === 0) return edit.text(i, name, "As everybody on the roll has it.", { required: true });
    const choices = names.map((group) => [group, group]);
    return edit.choice(i, name ?? "Group", names.includes(cell[i] ?? "") ? choices : [["", "Choose…"], ...choices], "", { required: true });
  });
}
