// The language of whoever reads a poll's shared page, and the poll's own texts in it.

import { decode } from "../../module/log/wire.js";
import { blobFrom } from "../../module/net/blobs.js";
import { Presentation } from "../../module/presentation.js";
import { fill, h } from "../common/dom.js";
import { languages, nameOfLanguage, preferredLanguage, say, speak } from "../common/say.js";
import { chosenLanguage, rememberLanguage } from "../vote/storage.js";
import { ask } from "./live.js";

/** @import { Result } from "../../module/quorumglass.js" */

/** There is none if the details do not come. @param {Record<string, any>} spec */
export async function presentationOf(spec) {
  const blob = spec.detailsHash && (await blobFrom(ask, spec.detailsHash).catch(() => undefined));
  return blob ? new Presentation(spec, decode("Details", blob)) : undefined;
}

export class Reader {
  /** @type {Presentation | undefined} It stays unset once the network has dropped the details. */
  presentation;
  /** The voting page remembers the same choice. @type {string | null} */
  #chosen = chosenLanguage();
  #menu = h("span", { id: "language" });
  #redraw;

  /** @param {() => void} redraw */
  constructor(redraw) {
    this.#redraw = redraw;
    document.querySelector("header")?.append(this.#menu);
  }

  get isEnglish() {
    return document.documentElement.lang === "en";
  }

  get #language() {
    return this.presentation?.languageFor([this.#chosen ?? [], navigator.languages].flat());
  }

  async speak() {
    const root = this.#chosen?.split("-")[0] ?? "";
    await speak(Object.hasOwn(languages, root) ? root : preferredLanguage());
    this.#drawMenu();
  }

  #drawMenu() {
    const others = (this.presentation?.languages ?? []).filter((tag) => !Object.hasOwn(languages, tag.split("-")[0]));
    const selected = others.find((tag) => tag === this.#language) ?? document.documentElement.lang;
    const onchange = async (/** @type {{target: HTMLSelectElement}} */ { target }) => {
      rememberLanguage((this.#chosen = target.value));
      await this.speak();
      this.#redraw();
      this.#menu.querySelector("select")?.focus();
    };
    const choices = [...Object.entries(languages), ...others.map((tag) => [tag, nameOfLanguage(tag)])];
    fill(this.#menu, h("select", { "aria-label": say("frame.language"), onchange }, choices.map(([value, name]) => h("option", { value, lang: value, selected: value === selected }, name))));
    fill(document.querySelector("footer"), h("p", say("share.word")), !this.isEnglish && h("p", say("frame.unchecked")));
  }

  /** The poll is shown without its details until they come. @param {Record<string, any>} spec */
  async learn(spec) {
    if (this.presentation || !spec.detailsHash) return;
    const presentation = await presentationOf(spec);
    if (!presentation) return;
    this.presentation = presentation;
    this.#drawMenu();
    this.#redraw();
  }

  /** @type {(spec: {title?: string, organiser?: string}) => {title?: string, organiser?: string, logo?: string}} */
  textsOf(spec) {
    return { ...(this.presentation?.textsIn(this.#language) ?? spec), logo: this.presentation?.logo };
  }

  /** The English page tells a transferable vote's stages in sentences, which have the poll's own names. @param {Result} result */
  resultOf(result) {
    const shown = this.presentation?.resultIn(result, this.#language) ?? result;
    const questions = shown.questions.map((question, i) => (this.isEnglish && question.moves ? { ...result.questions[i], text: question.text } : question));
    return { ...shown, questions };
  }
}
