// The questions, as ordinary radio buttons and checkboxes.

import { h, quoted } from "../common/dom.js";
import { instruction } from "../common/words.js";

/** Returns a form that calls onAnswers(answers) once every question has a legal answer. */
export function ballotForm(questions, onAnswers) {
  const fields = questions.map((question, i) => questionField(question, `q${i}`));
  const button = h("button.primary", { id: "encrypt" }, "Encrypt and review");
  const onsubmit = async (event) => {
    event.preventDefault();
    const wrong = fields.filter((field) => !field.check());
    if (wrong.length > 0) return wrong[0].focus();
    if (button.ariaDisabled === "true") return;
    button.ariaDisabled = "true";
    await onAnswers(fields.map((field) => field.answer()));
    button.ariaDisabled = "false";
  };
  // With autocomplete on, a browser would write the answers to its disk.
  return h("form.stack", { onsubmit, autocomplete: "off" }, fields.map((field) => field.element), button);
}

function questionField(question, name) {
  const problem = h("p.problem", { id: `${name}-problem`, role: "alert" });
  const element = h("fieldset.card.stack.tight", { "aria-describedby": `${name}-hint ${name}-problem` },
    h("legend", quoted(question.text || "Your answer")),
    h("p.muted.small", { id: `${name}-hint` }, instruction(question)),
    problem,
    question.maxScore > 0 ? scales(question, name) : options(question, name),
  );
  const answer = () => [...element.querySelectorAll(":checked:not([value=blank])")].map((input) => Number(input.value));
  const check = () => {
    const complaint = complain(question, answer().length);
    problem.textContent = complaint;
    element.classList.toggle("unanswered", complaint !== "");
    return complaint === "";
  };
  // Too many picks are worth saying at once; too few, only once the voter has tried to go on.
  element.onchange = () => {
    if (problem.textContent || (question.maxScore === 0 && answer().length > question.max)) check();
  };
  const focus = () => {
    element.scrollIntoView();
    element.querySelector("input").focus({ preventScroll: true });
  };
  return { element, answer, check, focus };
}

function complain(question, given) {
  if (question.maxScore > 0) {
    const missing = question.options.length - given;
    return missing === 0 ? "" : `Please score them all: ${missing} to go.`;
  }
  if (given > question.max) return `You chose ${given}, and may choose at most ${question.max}.`;
  if (given >= question.min) return "";
  return given === 0 ? "Please answer this question." : `Please choose ${question.min - given} more.`;
}

function options(question, name) {
  const type = question.max === 1 ? "radio" : "checkbox";
  const option = (value, label) => h("label.option", h("input", { type, name, value }), label);
  return [
    question.options.map((text, i) => option(i, quoted(text))),
    // A radio button cannot be unticked.
    type === "radio" && question.min === 0 && option("blank", h("span.muted", "Leave blank")),
  ];
}

function scales(question, name) {
  const scores = Array.from({ length: question.maxScore + 1 }, (_, score) => score);
  return question.options.map((text, i) =>
    h("fieldset.scale",
      h("legend", quoted(text)),
      h("div", scores.map((value) => h("label", h("input", { type: "radio", name: `${name}-${i}`, value }), h("span", value)))),
    ),
  );
}

/** Repeats the voter's answers in words. */
export function answerList(questions, answers) {
  const lines = ({ options, maxScore }, answer) => {
    if (maxScore > 0) return answer.map((score, i) => [quoted(options[i]), `: ${score} of ${maxScore}`]);
    return answer.length > 0 ? answer.map((pick) => quoted(options[pick])) : ["Left blank"];
  };
  return h("dl.answers", questions.map((question, i) => [
    h("dt", quoted(question.text || "Your answer")),
    lines(question, answers[i]).map((line) => h("dd", line)),
  ]));
}
