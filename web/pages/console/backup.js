// Saving a backup, and restoring one.

import { h, notice } from "../common/dom.js";
import { api, get, Problem, save } from "./api.js";
import { button, closeDialog, dialog, editing, filePicker, form, go, reload } from "./controls.js";

/**
 * @param {string} kind as for `button`
 * @returns {HTMLElement}
 */
export function backupButton(kind) {
  return button("backup", kind, "Save a backup", async () => ((await get("home")).has_passphrase ? save("backup") : choosePassphrase()));
}

function choosePassphrase() {
  const typed = { passphrase: "", again: "" };
  const edit = editing(typed, "backup");
  const secret = { type: "password", autocomplete: "new-password", required: true };
  const saveBackup = async () => {
    if (typed.passphrase !== typed.again) throw new Problem("The two passphrases are not the same.");
    await api("PUT", "passphrase", typed.passphrase);
    closeDialog();
    await save("backup");
  };
  dialog("Choose a passphrase", form("confirm", "Save the backup", saveBackup,
    h("p", "Backups that you save until the console stops are encrypted with it. Nobody can restore them without it, and it cannot be recovered."),
    edit.text("passphrase", "Passphrase", null, secret),
    edit.text("again", "The same again", null, secret)));
}

/** @returns {HTMLElement} */
export function restoreButton() {
  return filePicker("restore", "", "Restore a backup…", ".age,.sqlite", askToRestore);
}

/** @param {File} file */
function askToRestore(file) {
  const typed = { passphrase: "" };
  const restore = async () => {
    /** @type {{id: string, title: string}[]} */
    const before = (await get("home")).polls ?? [];
    const copy = await api("POST", "restore", file, { "Backup-Passphrase": encodeURIComponent(typed.passphrase) });
    /** @type {typeof before} */
    const after = (await get("home")).polls ?? [];
    const dropped = before.filter(({ id }) => !after.some((poll) => poll.id === id)).map(({ title }) => `“${title || "Untitled"}”`);
    if (dropped.length > 0) sessionStorage.setItem("dropped", `${dropped.join(", ")}. The console as it was is saved in ${copy}.`);
    else sessionStorage.removeItem("dropped");
    closeDialog();
    go("");
    reload();
  };
  dialog("Restore this backup?", form("confirm", "Restore", restore,
    h("p", "It replaces every poll and key in this console, but undoes no later change to the team, the settings or the members. What is here now is first saved to a file in the console's folder."),
    editing(typed, "restore").text("passphrase", "Its passphrase", "Leave it empty if it is this console's, or if the backup is from version 2.", { type: "password", autocomplete: "off" })));
}

/** Names the polls that this tab's last restore took away. */
export function droppedNotice() {
  const dropped = sessionStorage.getItem("dropped");
  return dropped && notice("warn", "The backup lacks some polls that were here", dropped);
}
