// The editor of a question's options: their texts, and what else they may have.

import { fill, h, quoted } from "../common/dom.js";
import { count } from "../explorer/format.js";
import { Problem } from "./api.js";
import { button, editing, field } from "./controls.js";
import { pictureField } from "./pictures.js";
import { Retyping } from "./retyped.js";

/** @typedef {{text: string, description?: string, link?: string, picture?: string, cost?: number, category?: string}} Option */
/** @typedef {{min?: number, max?: number, max_cost?: number}} Limits */
/** @typedef {{kind: string, options?: (string | Option)[], categories?: Record<string, Limits>}} Question */

const headings = ["text", "description", "link", "cost", "category"];

/** A spreadsheet copies cells with tabs between, and quotes those that have line ends. @param {string} pasted */
function cellsOf(pasted) {
  /** @type {string[][]} */
  const rows = [[]];
  for (const [, inQuotes, bare, end] of pasted.matchAll(/(?:"((?:[^"]|"")*)"|([^\t\n]*))(\t|\n|$)/g)) {
    rows[rows.length - 1].push((bare ?? inQuotes.replaceAll('""', '"')).trim());
    if (end === "\n") rows.push([]);
  }
  return rows.filter((row) => row.some(Boolean));
}

/** @type {(pasted: string) => Option[]} */
function optionsIn(pasted) {
  const [top = [], ...rows] = cellsOf(pasted);
  const columns = top.map((heading) => heading.toLowerCase());
  if (rows.length === 0 || !columns.includes("text") || columns.some((name, i) => name && (!headings.includes(name) || columns.indexOf(name) < i))) {
    throw new Problem("Paste a row of headings, and a row for each option. The headings are text, and any of description, link, cost and category.");
  }
  return rows.map((cells, row) => {
    const { text, cost, ...rest } = Object.fromEntries(cells.flatMap((cell, i) => (cell ? [[columns[i] ?? "", cell]] : [])));
    if (!text || text.includes("\n") || "" in rest) throw new Problem(`Row ${row + 2} needs a text of one line, and a heading above each of its cells.`);
    if (cost && !/^\d{1,15}$/.test(cost)) throw new Problem(`Row ${row + 2} costs “${cost}”. Write a whole number in digits alone.`);
    return { text, ...rest, ...(cost && { cost: Number(cost) }) };
  });
}

class OptionEditor {
  #question;
  #id;
  #changed;
  /** @type {Option[]} */
  #options = [];
  #retyping = new Retyping();
  #strayFields = h("div.stack");
  /** Limits that have gone are kept, since a line may be cut only to be pasted elsewhere. @type {Map<string, Limits>} */
  #limits;
  #detailFields = h("div.stack");
  #limitFields = h("div.stack");

  /**
   * @param {Question} question
   * @param {string} id begins those of its fields
   * @param {() => void} changed
   */
  constructor(question, id, changed) {
    this.#question = question;
    this.#id = id;
    this.#changed = changed;
    this.#limits = new Map(Object.entries(question.categories ?? {}));
    this.#set((question.options ?? []).map((option) => (typeof option === "string" ? { text: option } : option)));
  }

  fields() {
    const lines = () => this.#options.map(({ text }) => text).join("\n");
    const drawDetails = () => fill(this.#detailFields, more.open && this.#options.map((option, i) => this.#fieldsOf(option, i)));
    /** @param {Option[]} options */
    const replace = (options) => {
      this.#set(options);
      drawDetails();
      this.#changed();
    };
    /** @type {() => void} */
    const retype = () => replace(this.#retyped(texts.value, retype));
    const texts = h("textarea", { id: `${this.#id}-options`, rows: 4, oninput: retype }, lines());
    const table = h("textarea", { id: `${this.#id}-table`, rows: 2 });
    const takeTable = () => {
      replace(optionsIn(table.value));
      [texts.value, table.value] = [lines(), ""];
      return `The question has ${count(this.#options.length, "option")}.`;
    };
    const more = h("details", { ontoggle: drawDetails }, h("summary", { id: `${this.#id}-more` }, "Descriptions, pictures, links, costs and categories"), h("div.stack",
      field("Paste them from a spreadsheet", table, "With a row of headings: text, and any of description, link, cost and category."),
      h("div.actions", button(`${this.#id}-take-table`, "", "Replace the options with these", takeTable)),
      this.#detailFields,
    ));
    return [field("Options", texts, "One on each line."), this.#strayFields, more, this.#limitFields];
  }

  /**
   * Returns the options that are typed, and asks whose the details are of each name that has gone.
   * @param {string} typed
   * @param {() => void} answered
   */
  #retyped(typed, answered) {
    const { options, strays, free } = this.#retyping.match(this.#options, typed.split("\n").map((line) => line.trim()).filter(Boolean));
    fill(this.#strayFields, strays.map(([option, name], i) => {
      const answer = { owner: options.includes(option) ? option.text : "" };
      const edit = editing(answer, `${this.#id}-stray${i}`, () => {
        this.#retyping.given.set(option, answer.owner);
        answered();
      });
      return edit.choice("owner", ["The details of “", quoted(name), "” go to"], [["", "Nobody"], ...free.map((line) => [line, line])], undefined);
    }));
    return options;
  }

  /** @param {Option[]} options */
  #set(options) {
    this.#question.options = this.#options = options;
    const names = [...new Set(options.flatMap(({ category }) => (this.#question.kind === "pick" && category) || []))];
    const limits = names.map((name) => /** @type {const} */ ([name, this.#limits.get(name) ?? {}]));
    for (const [name, own] of limits) this.#limits.set(name, own);
    // A category with no limit is left out, since any that is named changes the default of max.
    const keep = () => (this.#question.categories = Object.fromEntries(limits.filter(([, own]) => Object.values(own).some((value) => value !== undefined))));
    keep();
    fill(this.#limitFields, limits.map(([name, own], i) => {
      const edit = editing(own, `${this.#id}-category${i}`, () => keep() && this.#changed());
      return h("fieldset.part", h("legend", "Within ", quoted(name)),
        h("div.fields", edit.number("min", "Choose at least"), edit.number("max", "Choose at most"), edit.number("max_cost", "Spend at most")));
    }));
  }

  /**
   * @param {Option} option
   * @param {number} i
   */
  #fieldsOf(option, i) {
    const changed = () => {
      this.#set(this.#options);
      this.#changed();
    };
    const edit = editing(option, `${this.#id}-option${i}`, changed);
    return h("fieldset.part", h("legend", quoted(option.text)),
      h("div.stack.tight", edit.prose("description", "Description"), pictureField(option, "picture", `${this.#id}-option${i}-picture`, changed), h("div.fields", edit.text("link", "Link"), edit.number("cost", "Cost"), edit.text("category", "Category"))));
  }
}

/** @type {(question: Question, id: string, changed: () => void) => HTMLElement[]} */
export const optionFields = (question, id, changed) => new OptionEditor(question, id, changed).fields();
