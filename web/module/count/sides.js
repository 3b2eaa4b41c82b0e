// A motion's options count by their places, whatever their texts. This is internal/count/sides.go, and web/moduletest holds it to that.

export const sides = ["For", "Against", "Abstain"];

/** The only texts whose side goes without saying. */
const plainSides = [["for", "yes"], ["against", "no"], ["abstain"]];

/** Gives -1 for any other word. @param {string} word */
const plainSide = (word) => plainSides.findIndex((words) => words.includes(word.trim().toLowerCase()));

/**
 * Returns a motion's options in the order in which they count. The organiser has either listed them, or worded some sides by name.
 * @type {(listed: string[], worded: (string | undefined)[]) => string[]}
 */
export function motionOptions(listed, worded) {
  if (listed.length > 0) {
    if (worded.some(Boolean)) throw new RangeError("a motion has both options and a side that is worded by name: leave the options out");
    if (listed.length === sides.length && listed.every((option, place) => plainSide(option.split(",")[0]) === place)) return listed;
    throw new RangeError('a motion does not say which option is for and which against: in place of the options, word each side by its name, as for, against and abstain; or list "Yes", "No" and "Abstain", in that order');
  }
  const options = sides.map((word, side) => worded[side] || word);
  for (const [side, text] of options.entries()) {
    if (![-1, side].includes(plainSide(text))) throw new RangeError(`a motion words the side ${sides[side]} as "${text}", which is another side`);
    if (options.indexOf(text) < side) throw new RangeError(`a motion has the option "${text}" twice`);
  }
  return options;
}
