// The editor of a poll's messages, in each language that its voters have.

import { h, notice } from "../common/dom.js";
import { get, saveOver } from "./api.js";
import { closeDialog, dialog, editing, form } from "./controls.js";
import { nameOfLanguage } from "./languages.js";

/** @typedef {{subject: string, body: string}} Text */
/** @typedef {{invitation: Text, reminder: Text, in?: Record<string, Partial<Wording>>}} Wording */

const kinds = /** @type {const} */ ([["invitation", "Invitation"], ["reminder", "Reminder"]]);

/** @type {(poll: {wording: Wording, versions: object}, path: string) => Promise<void>} */
export async function wordingDialog(poll, path) {
  const wording = structuredClone(poll.wording);
  /** @type {{placeholders: string[], in: Record<string, Wording>}} */
  const sent = await get(`${path}/messages`);
  const languages = Object.keys(sent.in);
  const save = async () => {
    await saveOver(poll.versions, `${path}/wording`, wording);
    poll.wording = wording;
    closeDialog();
  };
  /** @type {(texts: Wording, prefix: string, changed?: (kind: "invitation" | "reminder") => void) => unknown[]} */
  const fields = (texts, prefix, changed) => kinds.map(([kind, name]) => {
    const edit = editing(texts[kind], prefix + kind, () => changed?.(kind));
    return [edit.text("subject", `${name}: subject`, "", {}), edit.prose("body", `${name}: text`, null, 6)];
  });
  // A language gets a message of its own only once that is edited.
  const own = (/** @type {string} */ tag) => h("details", h("summary", { id: `wording-${tag}` }, `For voters in ${nameOfLanguage(tag)}`), h("div.stack",
    fields(sent.in[tag], `${tag}-`, (kind) => (wording.in = { ...wording.in, [tag]: { ...wording.in?.[tag], [kind]: sent.in[tag][kind] } }))));
  dialog("The messages", form("save-wording", "Save", save,
    h("p.muted.small", `These are filled in for each voter: ${sent.placeholders.join(", ")}.`),
    languages.length > 0 && notice("plain", "Each voter gets their own language", "If you change the messages below, they go to every language whose own you have not edited."),
    languages.map(own),
    fields(wording, "")));
}

/** For the question that comes before a sending. @type {(path: string, kind: "invitation" | "reminder") => Promise<unknown>} */
export async function untranslatedNotice(path, kind) {
  /** @type {string[] | undefined} */
  const tags = (await get(`${path}/messages`)).untranslated[kind];
  return tags && notice("warn", `Some voters will not get the ${kind} in their language`,
    `You edited the main one, so it also goes to voters in ${tags.map(nameOfLanguage).join(", ")}. To give them their own, go back and choose “Edit the messages”.`);
}
