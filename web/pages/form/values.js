// What the kinds share that take a value for each option. A draft keeps each as it was typed.

import { noAnswer, shapeOf } from "../../module/crypto/question.js";
import { h, quoted } from "../common/dom.js";

export function blankValues(question) {
  return { values: Array(shapeOf(question).options).fill("") };
}

export const latinDigits = (text) => text.replace(/[٠-٩۰-۹]/g, (digit) => digit.charCodeAt(0) & 15);

/** Returns a whole number, or whenEmpty, or NaN. Digits may be Arabic, and spaces may part thousands. "1.000" means different things in different places, and is refused. */
export function parse(typed, whenEmpty) {
  const text = latinDigits(typed.trim()).replace("−", "-");
  if (text === "") return whenEmpty;
  return /^[-+]?(\d{1,10}|[1-9]\d{0,2}(\s\d{3}){1,3})$/.test(text) ? Number(text.replace(/\s/g, "")) + 0 : NaN;
}

/** Reads the values of a scale or a number, and gives NaN for any that it does not take. */
export function valuesInRange({ min, max, optional }, { values }) {
  return values.map((typed) => {
    const value = parse(typed, null);
    if (value === null) return optional ? noAnswer : NaN;
    return min <= value && value <= max ? value : NaN;
  });
}

/** One line for each option, with its value in words. */
export function valueLines({ options }, answer, inWords) {
  return answer.map((value, i) => [options.length > 0 && [quoted(options[i]), ": "], h("b", inWords(value))]);
}
