// What the options of every kind of question have: a search box if they are many, and their descriptions once they are wanted.

import { fill, h, quoted } from "../common/dom.js";
import { say } from "../common/say.js";
import { searchable } from "../common/search.js";

/** @import { Detail, Question } from "../../module/quorumglass.js" */

const mostWithoutSearch = 15;

/** @param {Question} question */
export const isLong = ({ options }) => options.length > mostWithoutSearch;

/**
 * An option's text, with its cost if it has one.
 * @type {(question: Question, option: number) => HTMLElement}
 */
export const nameOf = ({ options, costs }, option) => h("span", quoted(options[option]), costs && [h("br"), h("small.muted", say("pick.cost", { cost: costs[option] }))]);

export class OptionList {
  #question;
  /** @type {Map<number, {row: HTMLElement, about: HTMLElement}>} */
  #rows = new Map();
  /** @type {Map<number, Detail>} */
  #details = new Map();
  /** All that each option can be found by. */
  #texts;
  /** @type {string[]} */
  #sought = [];
  #offer = h("div");
  #news = h("p.muted.small", { role: "status", tabindex: "-1" });

  /** @param {Question & {pictures?: (string | undefined)[]}} question */
  constructor(question) {
    this.#question = question;
    this.#texts = question.options.map((text, i) => searchable(`${text} ${question.categories?.find(({ options }) => options.includes(i))?.name ?? ""}`));
  }

  /**
   * Returns what goes above the options.
   * @param {string} name the question's, in the form
   * @param {(() => Promise<void>) | false} [fetchDetails] ends once it has called describe
   */
  tools(name, fetchDetails) {
    const search = h("input", {
      id: `${name}-search`, type: "search", dir: "auto", "aria-label": say("options.search"), placeholder: say("options.search"),
      oninput: () => this.#seek(search.value),
      // Enter would send the whole form.
      onkeydown: (/** @type {KeyboardEvent} */ event) => event.key !== "Enter",
    });
    if (fetchDetails) fill(this.#offer, h("button.small", { id: `${name}-describe`, type: "button", onclick: () => this.#ask(fetchDetails) }, say("options.describe")));
    return [isLong(this.#question) && search, fetchDetails && this.#offer, this.#news];
  }

  /**
   * Wraps the controls of one option.
   * @param {number} option
   * @param {HTMLElement} controls
   */
  row(option, controls) {
    const about = h("div.about", this.#about(option));
    const src = this.#question.pictures?.[option];
    const row = h("div.row", { hidden: !this.shows(option) }, src ? h("div.pictured", h("img", { src, alt: true }), controls) : controls, about);
    this.#rows.set(option, { row, about });
    return row;
  }

  /** @param {Detail[]} details this question's */
  describe(details) {
    this.#offer.remove();
    this.#details = new Map(details.map((detail) => [detail.option, detail]));
    for (const { option, description } of details) this.#texts[option] += ` ${searchable(description)}`;
    for (const [option, { about }] of this.#rows) fill(about, this.#about(option));
    this.#filter();
  }

  /** @param {() => Promise<void>} fetchDetails */
  async #ask(fetchDetails) {
    fill(this.#news, say("options.fetching"));
    try {
      await fetchDetails();
    } catch {
      return fill(this.#news, say("options.unfetched"));
    }
    if (this.#details.size === 0) fill(this.#news, say("options.undescribed"));
    if (document.activeElement === document.body) this.#news.focus({ preventScroll: true }); // the button has gone
  }

  /** @param {number} option */
  #about(option) {
    const { description, link } = this.#details.get(option) ?? {};
    return (description || link) && h("details", { open: !isLong(this.#question) },
      h("summary", say("options.about"), h("span.unseen", `: ${this.#question.options[option]}`)),
      description && h("p.description", { dir: "auto" }, description),
      link && /^https?:\/\//i.test(link) && h("a", { href: link, target: "_blank", rel: "noopener noreferrer", dir: "ltr" }, link),
    );
  }

  /** Whether the search leaves an option in view. @param {number} option */
  shows(option) {
    return this.#sought.every((word) => this.#texts[option].includes(word));
  }

  /** @param {string} typed */
  #seek(typed) {
    this.#sought = searchable(typed).split(/\s+/).filter(Boolean);
    this.#filter();
  }

  #filter() {
    for (const [option, { row }] of this.#rows) row.hidden = !this.shows(option);
    const found = this.#texts.filter((_, option) => this.shows(option)).length;
    fill(this.#news, this.#sought.length > 0 && say("options.found", { found, count: this.#texts.length }));
  }
}
