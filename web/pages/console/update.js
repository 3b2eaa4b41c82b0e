// Bringing a standing roll up to date with a later export of its members.

import { facts, h, notice, quoted } from "../common/dom.js";
import { number } from "../explorer/format.js";
import { api } from "./api.js";
import { button, closeDialog, confirm, dialog, editing, filePicker } from "./controls.js";
import { endingOf } from "./ending.js";

/** @import { Roll } from "./standing.js" */
/** @typedef {{joined: number, left: number, renewed: number, updated?: number, revision: number, joining?: string[], leaving?: string[], renewing?: string[], warnings?: string[]}} Update */

/** @type {(title: string, all: number, names?: string[] | null) => unknown} */
const some = (title, all, names) => names && h("details", h("summary", title), h("p.small", quoted(names.join("; ")), all > names.length && `; and ${number(all - names.length)} more`));

/** @type {(roll: Roll, path: string) => HTMLElement} */
export function updateButton(roll, path) {
  return button("update-roll", "", "Update from a file…", () => {
    const consent = { different_people: false, votes_may_show: false };
    const edit = editing(consent, "update");
    /** @type {(file: File, more?: object) => Promise<Update>} */
    const send = (file, more) => api("POST", `${path}/update?${new URLSearchParams(/** @type {any} */ ({ ...consent, ...more }))}`, file);
    /** @param {File} file */
    const preview = async (file) => {
      const { joined, left, renewed, updated = 0, revision, joining, leaving, renewing, warnings } = await send(file);
      if (joined + left + renewed + updated === 0) {
        closeDialog();
        return ["The roll has just these members already.", ...(warnings ?? [])].join(" ");
      }
      return confirm("Update the roll?", [
        warnings?.map((warning) => notice("warn", "Check this first", warning)),
        facts(["Join", number(joined)], ["Leave", number(left)], ["Get a new link", number(renewed)], ["Keep their link, with new details", number(updated)]),
        some("Who joins", joined, joining), some("Who leaves", left, leaving), some("Who gets a new link", renewed, renewing),
        left + renewed > 0 && (await endingOf(roll)).warning,
      ], "Update the roll", () => send(file, { revision }).then(() => "The roll is up to date."));
    };
    dialog("Update from a file",
      h("p.small", "Choose a list of all present members, with the headings of the first. Those who are not in it leave. A new address, weight or group gives a new link. You see the changes before they are made."),
      edit.tick("different_people", "The newcomers are different people.", "Needed only if the console asks whether they have had a link."),
      !roll.plan.votes_may_show && roll.weighted && edit.tick("votes_may_show", "Their votes may show.", "Needed if the weights are unequal."),
      h("div.actions", filePicker("update-file", ".primary", "Choose a file…", ".csv,.tsv,.txt,.xlsx", preview)));
  });
}
