// Picks and scales, as ordinary radio buttons and checkboxes.

import { noAnswer } from "../../module/crypto/question.js";
import { h, quoted } from "../common/dom.js";
import { say, sayNumber } from "../common/say.js";
import { number } from "./amounts.js";
import { needsBasket, newBasket } from "./basket.js";
import { complaintAbout, demandsOf } from "./limits.js";
import { nameOf } from "./options.js";
import { blankValues, valueLines, valuesInRange } from "./values.js";

export const pick = {
  instruction: demandsOf,

  blank: () => ({ picked: [] }),

  controls(question, entry, name, changed, rows) {
    const { min, max, optional, categories = [] } = question;
    const type = max === 1 ? "radio" : "checkbox";
    const onchange = () => {
      entry.picked = [...list.querySelectorAll(":checked")].map((input) => Number(input.value));
      basket?.show(pick.answer(question, entry));
      changed();
    };
    const remove = (i) => list.querySelector(`input[value="${i}"]`).click();
    const basket = needsBasket(question) ? newBasket(question, remove) : undefined;
    const option = (value, label) => h("label.option", h("input", { type, name, value, checked: entry.picked.includes(value) }), label);
    const row = (i) => rows.row(i, option(i, nameOf(question, i)));
    const rowsIn = (category) => entry.order.filter((i) => categories.find((some) => some.options.includes(i)) === category).map(row);
    const list = h("div.stack.tight", { onchange },
      rowsIn(undefined),
      categories.map((category) => h("fieldset.category", h("legend", quoted(category.name)), h("div.stack.tight", rowsIn(category)))),
      // A radio button cannot be unticked.
      type === "radio" && (min === 0 || optional) && option(noAnswer, h("span.muted", say("pick.blank"))),
    );
    basket?.show(pick.answer(question, entry));
    return [basket?.element, list];
  },

  answer: (_, { picked }) => picked.filter((option) => option !== noAnswer).sort((a, b) => a - b),

  complaint: (question, entry) => complaintAbout(question, pick.answer(question, entry)),

  lines: ({ options }, picked) => (picked.length > 0 ? picked.map((i) => h("b", quoted(options[i]))) : [say("pick.leftBlank")]),
};

/** A scale with more steps than this is typed. */
const mostButtons = 21;
const isTyped = ({ min, max }) => max - min >= mostButtons;

export const scale = {
  instruction: ({ min, max, optional }) => say("scale.rate", { min, max }) + (optional ? ` ${say("form.optional")}` : ""),

  blank: blankValues,

  controls(question, entry, name, changed, rows) {
    if (isTyped(question)) return [ends(question), number.controls(question, entry, name, changed, rows)];
    return entry.order.map((i) => {
      const onchange = (event) => {
        entry.values[i] = event.target.value;
        changed();
      };
      const radio = (value) => h("input", { type: "radio", name: `${name}-${i}`, value, checked: entry.values[i] === String(value) });
      const contents = [steps(question, radio), question.optional && h("label.option", radio(" "), h("span.muted", say("form.noAnswer")))];
      if (question.options.length === 0) return h("div.scale", { onchange }, contents);
      return rows.row(i, h("fieldset.scale", { onchange }, h("legend", quoted(question.options[i])), contents));
    });
  },

  answer: valuesInRange,

  complaint(question, entry) {
    if (isTyped(question)) return number.complaint(question, entry);
    const missing = valuesInRange(question, entry).filter(Number.isNaN).length;
    return missing > 0 && { text: entry.values.length > 1 ? say("scale.missing", { missing }) : say("form.unanswered") };
  },

  lines: (question, answer) => valueLines(question, answer, (value) => (value === noAnswer ? say("form.noAnswer") : stepName(question, value))),
};

/** A label that only repeats its step's number is left out. */
const labelsOf = ({ min, labels }) => labels.map((label, step) => (label === String(min + step) ? "" : label));

function stepName(question, value) {
  const [{ min }, labels] = [question, labelsOf(question)];
  return labels[value - min] ? [sayNumber(value), " · ", quoted(labels[value - min])] : sayNumber(value);
}

/** Steps that have names between the ends are a list. Otherwise they are a row. */
function steps(question, radio) {
  const [{ min, max }, labels] = [question, labelsOf(question)];
  const values = Array.from({ length: max - min + 1 }, (_, step) => min + step);
  if (labels.slice(1, -1).some(Boolean)) return values.map((value) => h("label.option", radio(value), h("span", stepName(question, value))));
  const step = (value) => h("label", radio(value), h("span.step", sayNumber(value), h("span.unseen", ` ${labels[value - min] ?? ""}`)));
  return [h("div.steps", { "--columns": Math.ceil(values.length / Math.ceil(values.length / 7)) }, values.map(step)), ends(question)];
}

function ends(question) {
  return labelsOf(question).some(Boolean) && h("p.ends.muted.small", [question.min, question.max].map((value) => h("span", stepName(question, value))));
}
