// The editor of a draft's questions and settings.

import { fill, h, quoted } from "../common/dom.js";
import { card } from "../explorer/parts.js";
import { saveOver } from "./api.js";
import { button, closeDialog, confirm, editing, instantOf, localInput, say, zone } from "./controls.js";
import { fitNotice } from "./fit.js";
import { languagesCard } from "./languages.js";
import { optionFields } from "./options.js";
import { pictureField } from "./pictures.js";
import { saveSoon } from "./saving.js";
import { sideFields } from "./sides.js";
import { keepingSkips, skipFields, skippable } from "./skips.js";
import { movingFields, openingFields } from "./times.js";

const seats = (edit, hint, placeholder) => edit.number("seats", "Seats to fill", hint, placeholder);
const funds = (edit) => edit.number("funds", "Funds to award", "They go to the best options whose costs still fit.");
const optional = (edit) => edit.tick("optional", "Offer “no answer”");
const ties = (edit) => edit.tick("ties", "Allow ties, and options left unranked");

/** Where a question keeps what was written for its earlier kinds, which this one may lack. JSON leaves it out. */
const setAside = Symbol("earlier kinds");

/** The settings that mean the same in several kinds, and those kinds. */
const sharedBy = { seats: ["pick", "stv", "ranking", "borda"], funds: ["pick", "budget", "borda"], ties: ["ranking", "borda"], optional: skippable, only_if: skippable };

// Each kind has a name, what a question of it begins with, and its fields, given the makers of those for options and for a motion's sides.
const kinds = {
  pick: ["Choose one or several", {}, (edit, options) => [
    options(),
    h("div.fields",
      edit.number("min", "Choose at least", "0 allows a blank vote.", "1"),
      edit.number("max", "Choose at most", "If empty: 1, whatever the seats, or all that other limits allow."),
      edit.number("max_cost", "Spend at most", "Gives each voter a basket.")),
    h("div.fields", seats(edit, "With no seats or funds, nobody is named a winner."), funds(edit)),
    edit.tick("optional", "Let voters abstain"),
  ]],
  motion: ["For, against or abstain", {}, (edit, _, sides) => [
    sides(),
    edit.text("majority", "Majority needed", "Such as 2/3 or 75%.", { placeholder: "Over half" }),
    edit.choice("majority_of", "Of", [[undefined, "The votes for and against"], ["roll", "The whole roll"], ["present", "Those checked in at a meeting, at the launch"]]),
  ]],
  stv: ["Rank, with transfers (STV)", {}, (edit, options) => [
    options(),
    h("div.fields", seats(edit, "With one, this is instant runoff.", "1"), edit.choice("rule", "Counting rule", [["scottish", "Scottish"], ["meek", "Meek"]])),
    h("div.fields", edit.number("min", "Rank at least", "0 allows a blank vote.", "1"), edit.number("max", "Rank at most", "If empty: as many as a ballot holds.")),
    h("p.muted.small", "Whole rankings are published, without names. A poll can have one such question, and then no weights or groups."),
  ]],
  scale: ["Rate on a scale", { labels: ["Disagree", "Neither", "Agree"] }, (edit) => [
    h("div.fields",
      edit.lines("labels", "Steps, from the lowest", "One on each line: words, or numbers such as 0 to 10."),
      edit.lines("options", "Things to rate", "Leave it empty to rate the question itself.")),
    optional(edit),
  ]],
  number: ["Give a number", { min: 0, max: 100 }, (edit) => [
    edit.lines("options", "Things to give a number for", "Leave it empty to ask for one number."),
    h("div.fields", edit.number("min", "Lowest"), edit.number("max", "Highest")),
    optional(edit),
    edit.tick("variance", "Show how widely the numbers are spread.", "Among few voters, that can give their numbers away."),
  ]],
  budget: ["Share out a budget", { min: 0, max: 100 }, (edit, options) => [
    options(),
    h("div.fields", edit.number("max", "Points to share out"), edit.number("min", "Must spend at least"), funds(edit)),
  ]],
  quadratic: ["Spend credits for or against", { max: 25 }, (edit, options) => [options(), edit.number("max", "Credits", "One vote costs 1, two cost 4, three cost 9.")]],
  ranking: ["Rank, head to head (Schulze)", {}, (edit, options) => [options(), seats(edit), ties(edit)]],
  borda: ["Rank, by points (Borda)", {}, (edit, options) => [
    options(),
    h("div.fields", edit.numbers("points", "Points for each place", "Such as 3 2 1. If empty, voters rank all."), edit.number("min", "Rank at least", "Only with points.")),
    h("div.fields", seats(edit), funds(edit)),
    ties(edit),
  ]],
};

/**
 * Returns a question whose kind has just been changed, with all that the new kind can use.
 * @param {Record<string | symbol, any>} question
 * @param {string} was its kind before
 */
function withNewKind({ [setAside]: earlier, ...question }, was) {
  const { text, description, kind } = question;
  const aside = { ...earlier, [was]: question };
  // The kinds that have only lines of text give each option its details back.
  if (was !== "motion") aside.options = question.options?.map((option) => aside.options?.find((had) => had.text === option) ?? option);
  const options = kind === "scale" || kind === "number" ? aside.options?.map((option) => option.text ?? option) : aside.options;
  const changed = { ...kinds[kind][1], ...aside[kind], text, description, kind, options: kind === "motion" ? undefined : options, [setAside]: aside };
  for (const [key, sharers] of Object.entries(sharedBy)) {
    if (sharers.includes(was)) aside[key] = question[key];
    if (sharers.includes(kind)) changed[key] = aside[key];
  }
  return changed;
}

function questionCard(questions, i, changed, redraw, prefix, textHint) {
  const id = `${prefix}q${i}`;
  const question = questions[i];
  const kindDrawn = question.kind;
  const edit = editing(question, id, (key) => {
    if (key !== "kind") return changed();
    questions[i] = withNewKind(question, kindDrawn);
    redraw(`${id}-kind`);
    if (question.only_if?.length && !skippable.includes(question.kind)) say("warn", `Question ${i + 1} is now put to everybody, since this kind cannot be skipped. Change it back to keep its condition.`);
  });
  const name = `question ${i + 1}`;
  const moveUp = () => {
    keepingSkips(questions, () => questions.splice(i - 1, 2, question, questions[i - 1]));
    redraw(`${prefix}q${i - 1}-text`);
  };
  const remove = () => {
    keepingSkips(questions, () => questions.splice(i, 1));
    redraw(`${prefix}add-question`);
  };
  const askToRemove = () => {
    const isNeeded = questions.some(({ only_if }) => only_if?.some((skip) => skip.question === i + 1));
    if (Object.entries(question).every(([key, value]) => key === "kind" || !value || value.length === 0)) return remove();
    return confirm(`Remove ${name}?`, [
      h("p", question.text && ["“", quoted(question.text), "” "], "All that you wrote in it goes, and cannot be brought back."),
      isNeeded && h("p", "Later questions depend on its answer, and lose that condition."),
    ], "Remove it", () => {
      closeDialog(); // so that the page can take the focus
      remove();
    });
  };
  return card(`Question ${i + 1}`,
    h("div.actions", i > 0 && button(`${id}-up`, ".slight", ["Move up", name], moveUp), (!prefix || questions.length > 1) && button(`${id}-remove`, ".slight", ["Remove…", name], askToRemove)),
    edit.text("text", "Question", questions.length === 1 && textHint),
    h("div.fields",
      edit.choice("kind", "How it is answered", Object.entries(kinds).map(([kind, [label]]) => [kind, label])),
      edit.text("description", "Explanation (optional)")),
    kinds[question.kind][2](edit, () => optionFields(question, id, changed), () => sideFields(question, id, changed)),
    skipFields(questions, i, id, changed),
  );
}

/** Returns the questions' cards, and the button that adds one. An election has several such lists, whose ids differ by a prefix. */
export function questionList(questions, changed, prefix = "", textHint = "") {
  const list = h("div.stack");
  const draw = () => fill(list, questions.map((_, i) => questionCard(questions, i, changed, redraw, prefix, textHint)));
  const redraw = (focus) => {
    changed();
    draw();
    document.getElementById(focus).focus();
  };
  const add = () => redraw(`${prefix}q${questions.push({ kind: "pick" }) - 1}-text`);
  draw();
  return { list, addButton: button(`${prefix}add-question`, "", "Add a question", add) };
}

const lengths = [["5m", "5 minutes"], ["1h", "1 hour"], ["1d", "1 day"], ["7d", "7 days"], ["14d", "14 days"]];

/** Edits plan.closes, which is one of the lengths or an instant. */
function closingFields(plan, changed) {
  const isLength = lengths.some(([length]) => length === plan.closes);
  const weekMs = 7 * 24 * 3_600_000;
  const form = { after: isLength ? plan.closes : "date", date: localInput((!isLength && Date.parse(plan.closes)) || Date.now() + weekMs) };
  const edit = editing(form, "closes", () => {
    day.hidden = form.after !== "date";
    plan.closes = day.hidden ? form.after : instantOf(form.date);
    changed();
  });
  const day = edit.text("date", "Date and time", `In your time zone, ${zone}.`, { type: "datetime-local" });
  day.hidden = isLength;
  const choices = [["date", "On a date"], ...lengths.map(([length, name]) => [length, `${name} after the launch`])];
  return [edit.choice("after", "Voting closes", choices), day];
}

export function writeTab({ poll: { id, plan, versions, roll }, path }) {
  const fit = fitNotice(path);
  const changed = () => {
    fill(document.querySelector("h1"), plan.title || "Untitled poll");
    saveSoon(async () => {
      await saveOver(versions, `${path}/plan`, plan);
      fit.refresh();
    });
  };
  const edit = editing(plan, "poll", changed);
  const { list, addButton } = questionList((plan.questions ??= []), changed);
  return h("div.columns",
    h("div.stack",
      card("About the poll", null,
        edit.text("title", "Title"),
        edit.prose("description", "Introduction (optional)"),
        h("div.fields", edit.text("organiser", "Who is asking"), edit.text("contact", "How voters can reach you")),
        pictureField(plan, "logo", "poll-logo", changed),
        h("p.muted.small", "All that you write on this page becomes public at the launch."),
      ),
      list,
      h("div.actions.spread-out", addButton, h("a.button.primary", { href: `#/poll/${id}/${roll ? "launch" : "import"}` }, roll ? "Next: launch" : "Next: voters")),
      fit,
    ),
    h("div.stack", settingsCard(plan, changed, roll && [
      edit.tick("unweighted", "Count each member once"),
      edit.tick("ungrouped", "Give no results by group"),
      edit.tick("votes_may_show", "Votes may show.", "Needed if the weights are unequal."),
    ]), languagesCard(plan, path, changed)),
  );
}

/** Those of a poll, or of every contest of an election. The fields that depend on its roll go in the middle. */
export function settingsCard(plan, changed, ofRoll) {
  const edit = editing(plan, "poll", changed);
  return card("Settings", null,
    openingFields(plan, changed),
    closingFields(plan, changed),
    movingFields(plan, changed),
    ofRoll,
    edit.text("quorum", "Quorum (optional)", "A number of votes, or a share of the voters' such as 50%. With less, nobody wins."),
    edit.choice("tie_break", "A tie that decides a place", [[undefined, "Is reported as a tie"], ["lot", "Is broken by lot"]]),
    edit.tick("shuffle", "Shuffle the options for each voter"),
    edit.tick("unlisted", "Leave it out of the public list.", "That does not make it secret."),
    edit.tick("locked", "Lock the result.", "Only you can read it until you release it."),
    h("details", h("summary", { id: "more" }, "More settings"), h("div.stack",
      edit.number("min_ballots", "Fewest votes for a result", "With fewer, nothing is opened. If empty: ten; half of under 20 voters, but at least 3; a twentieth of over 200, up to 100."),
      edit.number("group_minimum", "Fewest votes for a group's result", "Votes cast, not voters. A lower number shows more groups, and hides each vote less well.", "20"),
      edit.number("cell_min", "Fewest votes where groups overlap", "Comparing results traces no answer to fewer voters than this.", "5"),
      edit.number("changes", "Times a voter may change their vote", "Changes are public, and a dishonest voting page could make one unseen.", "0"),
      edit.number("spare", "Spare links", "For added voters. If empty: a tenth of the voters."),
      edit.number("committee", "Computers that guard the key", "More are safer, and cost more. If empty: 21, or 31 for a poll of over a week. A small network has fewer."),
    )),
  );
}
