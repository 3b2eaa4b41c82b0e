// A poll's questions as a form. It knows nothing of ballots or networks, so it can show a draft poll too.
//
// What the voter has done is a draft: plain JSON, with one entry for each question. An
// entry has the order in which its options are shown, and whatever its kind keeps there.

import { shapeOf } from "../../module/crypto/question.js";
import { h, quoted } from "../common/dom.js";
import { say } from "../common/say.js";
import { budget, number, quadratic } from "./amounts.js";
import { pick, scale } from "./choices.js";
import { motion } from "./motion.js";
import { OptionList } from "./options.js";
import { ranking } from "./ranking.js";

/**
 * Each kind has instruction(question); blank(question), which is an entry but for its order;
 * controls(question, entry, name, changed, rows); answer(question, entry); lines(question, answer), which
 * repeats that in words; and complaint(question, entry), which is {text, isUrgent} or nothing.
 */
const kinds = { pick, scale, number, budget, quadratic, ranking, borda: ranking, stv: ranking, motion };

export function instruction(question) {
  const { kind, seats, funds } = question;
  return [seats && `${say("form.seats", { seats })} `, funds && `${say("form.funds", { funds })} `, kinds[kind].instruction(question)];
}

export function newDraft({ questions, shuffle }) {
  return questions.map((question) => {
    const lots = crypto.getRandomValues(new Uint32Array(shapeOf(question).options));
    const order = [...lots.keys()];
    return { order: shuffle && question.kind !== "motion" ? order.sort((a, b) => lots[a] - lots[b]) : order, ...kinds[question.kind].blank(question) };
  });
}

/** Returns the draft's answers, or null unless every one is legal, and none is to a question that is skipped. */
export function answersOf(questions, draft) {
  const isWrong = questions.some((question, i) => kinds[question.kind].complaint(question, draft[i]));
  if (isWrong) return null;
  const answers = questions.map((question, i) => kinds[question.kind].answer(question, draft[i]));
  return questions.some((question, i) => isSkipped(question, (earlier) => answers[earlier]) && !isBlank(question, answers[i])) ? null : answers;
}

/** Returns a form that edits the draft. */
export function ballotForm(questions, draft, { onSubmit, ...handlers }, ...ending) {
  const fields = fieldsOf(questions, draft, handlers);
  return formOf(fields, onSubmit, fields.map((field) => field.element), ending);
}

/** Whether the answers to the earlier questions meet all of a question's conditions. */
const isAsked = ({ conditions = [] }, answerTo) => conditions.every(({ earlier, options }) => answerTo(earlier)?.some((picked) => options.includes(picked)));
const blankOf = (question) => kinds[question.kind].blank(question);
const isSkipped = (question, answerTo) => !isAsked(question, answerTo) && !kinds[question.kind].complaint(question, blankOf(question));
const isBlank = (question, answer) => String(answer) === String(kinds[question.kind].answer(question, blankOf(question)));

/** A poll with no details has no fetchDetails, and one whose details have come has those too. In a form of several polls, each has its own prefix, and a title that its only question need not repeat. */
export function fieldsOf(questions, draft, { onChange, fetchDetails, details, prefix = "", title = "" }) {
  const lists = questions.map((question) => new OptionList(question));
  // All are fetched at once, so that no gateway learns which option a voter reads about.
  const describe = async () => {
    const fetched = await fetchDetails();
    lists.forEach((list, i) => list.describe(fetched.filter(({ question }) => question === i)));
  };
  const hasOwnOptions = ({ kind, options }) => kind !== "motion" && options.length > 0;
  const isDescribed = (i) => details.some(({ question, description, link }) => question === i && (description || link));
  const mayBeDescribed = (question, i) => fetchDetails && (details ? isDescribed(i) : hasOwnOptions(question) || !questions.some(hasOwnOptions));
  // With the button always in view, the first question could pass for the only one.
  const position = (i) => questions.length > 1 && h("span.eyebrow", say("form.position", { number: i + 1, count: questions.length }), " ");
  const isTitled = ({ text }) => title && questions.length === 1 && (text === title || !text);
  const changed = () => {
    skip();
    onChange();
  };
  const fieldOf = (question, i) =>
    questionField(question, draft[i], { name: `${prefix}q${i}`, unseenTitle: isTitled(question) && title, position: position(i), onChange: changed, rows: lists[i], describe: mayBeDescribed(question, i) && describe });
  const fields = questions.map(fieldOf);
  // A question that is skipped loses its answer from the draft itself, so nothing that is out of sight can be cast.
  const skip = () => questions.map((question, i) => {
    const answerTo = (which) => questions[which] && kinds[questions[which].kind].answer(questions[which], draft[which]);
    const isHidden = isSkipped(question, answerTo);
    const isWiped = isHidden && JSON.stringify(draft[i]) !== JSON.stringify({ ...draft[i], ...blankOf(question) });
    if (isWiped) {
      Object.assign(draft[i], blankOf(question));
      const { element } = fields[i];
      element.replaceWith(Object.assign(fields[i], fieldOf(question, i)).element);
    }
    fields[i].element.hidden = isHidden;
    return isWiped;
  }).includes(true);
  if (skip()) onChange();
  return fields;
}

/** It calls onSubmit once every field has a legal answer. */
export function formOf(fields, onSubmit, ...contents) {
  const onsubmit = (event) => {
    event.preventDefault();
    const wrong = fields.filter((field) => !field.check());
    if (wrong.length > 0) wrong[0].focus();
    else onSubmit();
  };
  // With autocomplete on, a browser would keep the answers for good.
  return h("form.stack", { onsubmit, autocomplete: "off", novalidate: true }, contents);
}

function questionField(question, entry, { name, unseenTitle, position, onChange, rows, describe }) {
  const kind = kinds[question.kind];
  const problem = h("p.problem", { id: `${name}-problem`, role: "alert" });
  const check = () => {
    const text = kind.complaint(question, entry)?.text ?? "";
    if (problem.textContent !== text) problem.textContent = text;
    element.classList.toggle("unanswered", text !== "");
    return text === "";
  };
  // Too much is worth saying at once; too little, only once the voter has tried to go on.
  const changed = () => {
    onChange();
    if (problem.textContent || kind.complaint(question, entry)?.isUrgent) check();
  };
  const element = h("fieldset.card", { id: name, "aria-describedby": `${name}-hint ${name}-problem` },
    unseenTitle ? h("legend.unseen", unseenTitle) : h("legend", position, titleOf(question)),
    h("div.stack.tight",
      question.description && h("p.description", { dir: "auto" }, question.description),
      h("p.muted.small", { id: `${name}-hint` }, instruction(question)),
      problem,
      rows.tools(name, describe),
      kind.controls(question, entry, name, changed, rows),
    ),
  );
  const focus = () => {
    element.scrollIntoView();
    element.querySelector("input, button").focus({ preventScroll: true });
  };
  return { element, check, focus };
}

function titleOf(question) {
  return quoted(question.text || say("form.yourAnswer"));
}

/** Repeats the voter's answers in words. Under a title, the only question need not repeat that. */
export function answerList(questions, answers, title = "") {
  const isLeftOut = (question, i) => !isAsked(question, (earlier) => answers[earlier]) && isBlank(question, answers[i]);
  return h("dl.answers", questions.map((question, i) => !isLeftOut(question, i) && [
    h(title && questions.length === 1 && [title, ""].includes(question.text) ? "dt.unseen" : "dt", titleOf(question)),
    kinds[question.kind].lines(question, answers[i]).map((line) => h("dd", line)),
  ]));
}
