// Which line has which option's details, while the list of options is typed over.

/** @typedef {import("./options.js").Option} Option */

/** @param {string} text */
const wordsOf = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? [];

/** Whether two words are the same but for a slip: a letter more, or two swapped, or in a long word one changed. @type {(a: string, b: string) => boolean} */
function isSameWord(a, b) {
  if (a === b || /\d/.test(a + b) || Math.min(a.length, b.length) < 3) return a === b;
  let i = 0;
  while (a[i] === b[i]) i++;
  const isSwapped = a[i] === b[i + 1] && a[i + 1] === b[i] && a.slice(i + 2) === b.slice(i + 2);
  return isSwapped || a.slice(i) === b.slice(i + 1) || a.slice(i + 1) === b.slice(i) || (a.length > 4 && a.slice(i + 1) === b.slice(i + 1));
}

/** Whether a text still has every word of an earlier one. @type {(earlier: string, text: string) => boolean} */
function corrects(earlier, text) {
  const [before, words] = [wordsOf(earlier), wordsOf(text)];
  return before.length > 0 && before.every((word) => words.some((other) => isSameWord(word, other)));
}

/** Details belong to the name for which they were written, and never to a place in the list. */
export class Retyping {
  /** Each option that has details, with that name. @type {Map<Option, string>} */
  #names = new Map();
  /** The line to which the organiser has given an option's details, which is empty for none. @type {Map<Option, string>} */
  given = new Map();

  /**
   * Returns the options for some lines, and those with details whose names are not among them.
   * @param {Option[]} before
   * @param {string[]} lines
   */
  match(before, lines) {
    for (const option of before) {
      const hasDetails = option.description || option.link || option.picture || option.category || option.cost !== undefined;
      if (hasDetails && !this.#names.has(option)) this.#names.set(option, option.text);
    }
    /** @type {(Option | undefined)[]} */
    const owners = lines.map(() => undefined);
    /** @type {(option: Option, fits: (line: string) => boolean) => boolean} */
    const place = (option, fits) => {
      const i = lines.findIndex((line, at) => !owners[at] && fits(line));
      if (i >= 0) owners[i] = Object.assign(option, { text: lines[i] });
      return i >= 0;
    };
    const strays = [...this.#names].filter(([option, name]) => !place(option, (line) => line === name));
    const free = lines.filter((_, i) => !owners[i]);
    for (const [option] of strays) place(option, (line) => line === this.given.get(option));
    for (const [option, name] of strays) {
      if (owners.includes(option)) continue;
      const isNew = (/** @type {string} */ line) => line === option.text || !before.some(({ text }) => text === line);
      const like = free.filter((line) => isNew(line) && corrects(this.given.get(option) ?? name, line));
      if (like.length === 1 && !strays.some(([other, its]) => other !== option && corrects(its, like[0]))) place(option, (line) => line === like[0]);
    }
    return { options: lines.map((text, i) => owners[i] ?? { text }), strays, free };
  }
}
