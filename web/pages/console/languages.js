// A draft's languages. A translation belongs to the very text that it was written for, so moving an option cannot part them.

import { fill, h, quoted } from "../common/dom.js";
import { card } from "../explorer/parts.js";
import { get, Problem } from "./api.js";
import { button, closeDialog, confirm, dialog, editing, form } from "./controls.js";
import { allSaved } from "./saving.js";

/** @typedef {{language?: string, translations?: Record<string, Record<string, string>>}} Plan */

const mostTranslations = 16;

/** @param {string} tag */
export function nameOfLanguage(tag) {
  try {
    return new Intl.DisplayNames("en", { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag;
  }
}

/** @param {string} typed */
function tagOf(typed) {
  if (!/^[a-z]{2,3}(-[a-z0-9]{2,8}){0,3}$/i.test(typed.trim())) throw new Problem("Give a language by its code, such as en, fr or pt-BR.");
  const [root, ...rest] = typed.trim().split("-");
  return [root.toLowerCase(), ...rest.map((part) => (part.length === 2 ? part.toUpperCase() : part))].join("-");
}

/** @type {(plan: Plan, tag: string, path: string, changed: () => void) => Promise<void>} */
async function translateDialog(plan, tag, path, changed) {
  await allSaved();
  /** @type {string[]} */
  const texts = await get(`${path}/texts`);
  const phrases = plan.translations?.[tag] ?? {};
  const typed = texts.map((text) => (Object.hasOwn(phrases, text) ? phrases[text] : ""));
  // Each is saved as it is typed, like the rest of a draft.
  const edit = editing(typed, "phrase", (i = 0) => {
    Object.defineProperty(phrases, texts[i], { value: typed[i].trim() || undefined, enumerable: true, configurable: true });
    changed();
  });
  const own = { lang: tag, dir: "auto" };
  dialog(`In ${nameOfLanguage(tag)}`, form("translated", "Done", closeDialog,
    h("p.muted.small", "Leave a text empty to show it as it is, as for a name. One that you reword later needs translating again."),
    texts.map((text, i) => (text.length > 80 || text.includes("\n") ? edit.prose(i, quoted(text), "", 4) : edit.text(i, quoted(text), "", own)))));
}

/** The path has the draft's texts under it. @type {(plan: Plan, path: string, changed: () => void) => HTMLElement} */
export function languagesCard(plan, path, changed) {
  const list = h("div.stack.tight");
  const redraw = () => {
    changed();
    draw();
  };
  /** @param {string} tag */
  const remove = (tag) => confirm(`Remove ${nameOfLanguage(tag)}?`, "Its translations are deleted.", "Remove it", () => {
    delete plan.translations?.[tag];
    redraw();
  });
  const draw = () => fill(list,
    plan.language && h("p.small", `It is written in ${nameOfLanguage(plan.language)}.`),
    Object.keys(plan.translations ?? {}).map((tag) => h("div.actions.spread-out",
      button(`translate-${tag}`, "", `Translate into ${nameOfLanguage(tag)}`, () => translateDialog(plan, tag, path, changed)),
      button(`untranslate-${tag}`, ".slight", ["Remove", nameOfLanguage(tag)], () => remove(tag)))));
  const choose = () => {
    const asked = { own: plan.language ?? "en", other: "" };
    const edit = editing(asked, "language");
    const add = () => {
      const [own, other] = [tagOf(asked.own), asked.other.trim() && tagOf(asked.other)];
      const translations = { ...(other && { [other]: {} }), ...plan.translations };
      if (Object.hasOwn(translations, own)) throw new Problem("A translation needs another language than the poll's own.");
      if (Object.keys(translations).length > mostTranslations) throw new Problem(`A poll can have ${mostTranslations} translations.`);
      Object.assign(plan, { language: own, translations });
      closeDialog();
      redraw();
    };
    dialog("Languages", form("add-language", "Save", add,
      edit.text("own", "You are writing in", "A code, such as en, fr or pt-BR.", { required: true }),
      edit.text("other", "Add a translation into", "Voters see it if it is their browser's language, or if they choose it.", {})));
  };
  draw();
  return card("Languages", button("languages", ".slight", "Add…", choose), list);
}
