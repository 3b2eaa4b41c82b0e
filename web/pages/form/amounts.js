// Numbers, budgets and quadratic votes.

import { noAnswer, sum } from "../../module/crypto/question.js";
import { h } from "../common/dom.js";
import { say, sayNumber } from "../common/say.js";
import { nameOf } from "./options.js";
import { blankValues, parse, valueLines, valuesInRange } from "./values.js";

function field(entry, i, id, changed, attributes) {
  const oninput = (event) => {
    entry.values[i] = event.target.value;
    changed();
  };
  return h("input", { id, name: id, type: "text", inputmode: "numeric", dir: "ltr", value: entry.values[i], oninput, ...attributes });
}

function labelOf(question, i, id) {
  return h("label", { for: id }, question.options.length > 0 ? nameOf(question, i) : say("form.yourAnswer"));
}

export const number = {
  instruction: ({ min, max, optional }) => say("number.give", { min, max }) + (optional ? ` ${say("form.optional")}` : ""),

  blank: blankValues,

  controls: (question, entry, name, changed, rows) =>
    entry.order.map((i) => rows.row(i, h("div.amount", labelOf(question, i, `${name}-${i}`), field(entry, i, `${name}-${i}`, changed, { class: "long" })))),

  answer: valuesInRange,

  complaint(question, entry) {
    const isUrgent = entry.values.some((typed) => !(parse(typed, 0) <= question.max));
    return valuesInRange(question, entry).some(Number.isNaN) && { text: say("number.wrong", question), isUrgent };
  },

  lines: (question, answer) => valueLines(question, answer, (value) => (value === noAnswer ? say("form.noAnswer") : sayNumber(value))),
};

/** A kind in which the options' values, none below least, cost something out of question.max. */
function spending({ words, least, costOf, inWords }) {
  const answer = (_, { values }) => values.map((typed) => parse(typed, 0));
  const spentOn = (values) => sum(values.map((value) => costOf(value) || 0));

  function controls(question, entry, name, changed, rows) {
    const [left, meter] = [h("span", { role: "status" }), h("div")];
    const refresh = () => {
      const spent = spentOn(answer(question, entry));
      left.textContent = say(`${words}.left`, { left: question.max - spent, max: question.max });
      meter.style.setProperty("--filled", Math.max(0, 1 - spent / question.max));
    };
    const refreshAndTell = () => {
      refresh();
      changed();
    };
    refresh();
    return [h("div.purse", left, h("div.meter", meter)), entry.order.map((i) => rows.row(i, stepper(question, entry, i, `${name}-${i}`, refreshAndTell)))];
  }

  function stepper(question, entry, i, id, changed) {
    const input = field(entry, i, id, changed, { placeholder: "0" });
    const step = (by) => () => {
      const before = answer(question, entry);
      const after = before.map((value, option) => (option === i ? Math.max(least, (value || 0) + by) : value));
      if (spentOn(after) > Math.max(question.max, spentOn(before))) return;
      entry.values[i] = input.value = String(after[i]);
      changed();
    };
    const button = (sign, key, by) => h("button", { type: "button", "aria-label": say(key, { option: question.options[i] }), onclick: step(by) }, sign);
    return h("div.amount", labelOf(question, i, id), h("div.stepper", button("−", "amount.less", -1), input, button("+", "amount.more", 1)));
  }

  function complaint(question, entry) {
    const values = answer(question, entry);
    if (!values.every((value) => value >= least)) return { text: say("amount.wrong"), isUrgent: !entry.values.some((typed) => typed === "-" || typed === "+") };
    const spent = spentOn(values);
    if (spent > question.max) return { text: say("amount.tooMuch", { spent, max: question.max }), isUrgent: true };
    return spent < question.min && { text: say("amount.tooLittle", { spent, min: question.min }) };
  }

  return { blank: blankValues, controls, answer, complaint, lines: (question, given) => valueLines(question, given, inWords) };
}

export const budget = {
  ...spending({ words: "budget", least: 0, costOf: (points) => points, inWords: sayNumber }),
  instruction: ({ min, max }) => say(min === max ? "budget.exactly" : min === 0 ? "budget.upTo" : "budget.between", { min, max }),
};

export const quadratic = {
  ...spending({
    words: "quadratic",
    least: -Infinity,
    costOf: (votes) => votes * votes,
    inWords: (votes) => (votes === 0 ? sayNumber(0) : say(votes > 0 ? "quadratic.for" : "quadratic.against", { votes: Math.abs(votes) })),
  }),
  instruction: ({ max }) => say("quadratic.vote", { max }),
};
