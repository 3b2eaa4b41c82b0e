// The editor of a draft's questions and settings.

import { fill, h } from "../common/dom.js";
import { card } from "../explorer/parts.js";
import { saveOver } from "./api.js";
import { button, editing, localInput, zone } from "./controls.js";
import { saveSoon } from "./saving.js";

const onEachLine = "One on each line.";
const options = (edit) => edit.lines("options", "Options", onEachLine);
const optional = (edit) => edit.tick("optional", "Offer “no answer”");
const ranking = (edit) => [options(edit), edit.tick("ties", "Allow ties, and options left unranked")];

// Each kind has a name, what a question of it begins with, and its fields.
const kinds = {
  pick: ["Choose one or several", {}, (edit) => [
    options(edit),
    h("div.fields", edit.number("min", "Choose at least", "0 allows a blank vote.", "1"), edit.number("max", "Choose at most", null, "1")),
  ]],
  scale: ["Rate on a scale", { labels: ["Disagree", "Neither", "Agree"] }, (edit) => [
    h("div.fields",
      edit.lines("labels", "Steps, from the lowest", "One on each line: words, or numbers from 1."),
      edit.lines("options", "Things to rate", "Leave it empty to rate the question itself.")),
    optional(edit),
  ]],
  number: ["Give a number", { min: 0, max: 100 }, (edit) => [
    edit.lines("options", "Things to give a number for", "Leave it empty to ask for one number."),
    h("div.fields", edit.number("min", "Lowest"), edit.number("max", "Highest")),
    optional(edit),
    edit.tick("variance", "Show how widely the numbers are spread.", "Among few voters, that can give their numbers away."),
  ]],
  budget: ["Share out a budget", { min: 0, max: 100 }, (edit) => [
    options(edit),
    h("div.fields", edit.number("max", "Points to share out"), edit.number("min", "Must spend at least")),
  ]],
  quadratic: ["Spend credits for or against", { max: 25 }, (edit) => [options(edit), edit.number("max", "Credits", "One vote costs 1, two cost 4, three cost 9.")]],
  ranking: ["Rank, head to head (Schulze)", {}, ranking],
  borda: ["Rank, by points (Borda)", {}, ranking],
};

function questionCard(questions, i, changed, redraw) {
  const question = questions[i];
  const edit = editing(question, `q${i}`, (key) => {
    if (key !== "kind") return changed();
    const { text, description, kind, options } = question;
    questions[i] = { text, description, kind, options, ...kinds[kind][1] };
    redraw(`q${i}-kind`);
  });
  const name = `question ${i + 1}`;
  const moveUp = () => {
    questions.splice(i - 1, 2, question, questions[i - 1]);
    redraw(`q${i - 1}-text`);
  };
  const remove = () => {
    questions.splice(i, 1);
    redraw("add-question");
  };
  return card(`Question ${i + 1}`,
    h("div.actions", i > 0 && button(`q${i}-up`, ".slight", ["Move up", name], moveUp), button(`q${i}-remove`, ".slight", ["Remove", name], remove)),
    edit.text("text", "Question"),
    h("div.fields",
      edit.choice("kind", "How it is answered", Object.entries(kinds).map(([kind, [label]]) => [kind, label])),
      edit.text("description", "Explanation (optional)")),
    kinds[question.kind][2](edit),
  );
}

const lengths = [["5m", "5 minutes"], ["1h", "1 hour"], ["1d", "1 day"], ["7d", "7 days"], ["14d", "14 days"]];

/** Edits plan.closes, which is one of the lengths or an instant. */
function closingFields(plan, changed) {
  const isLength = lengths.some(([length]) => length === plan.closes);
  const weekMs = 7 * 24 * 3_600_000;
  const form = { after: isLength ? plan.closes : "date", date: localInput((!isLength && Date.parse(plan.closes)) || Date.now() + weekMs) };
  const edit = editing(form, "closes", () => {
    day.hidden = form.after !== "date";
    plan.closes = day.hidden ? form.after : (new Date(form.date).toJSON() ?? "");
    changed();
  });
  const day = edit.text("date", "Date and time", `In your time zone, ${zone}.`, { type: "datetime-local" });
  day.hidden = isLength;
  const choices = [["date", "On a date"], ...lengths.map(([length, name]) => [length, `${name} after the launch`])];
  return [edit.choice("after", "Voting closes", choices, "This cannot be changed after the launch."), day];
}

export function writeTab({ poll: { id, plan, versions }, path }) {
  const changed = () => {
    fill(document.querySelector("h1"), plan.title || "Untitled poll");
    saveSoon(() => saveOver(versions, `${path}/plan`, plan));
  };
  const edit = editing(plan, "poll", changed);
  const questions = (plan.questions ??= []);
  const list = h("div.stack");
  const draw = () => fill(list, questions.map((_, i) => questionCard(questions, i, changed, redraw)));
  const redraw = (focus) => {
    changed();
    draw();
    document.getElementById(focus).focus();
  };
  const add = () => redraw(`q${questions.push({ kind: "pick" }) - 1}-text`);
  draw();
  return h("div.columns",
    h("div.stack",
      card("About the poll", null,
        edit.text("title", "Title"),
        edit.prose("description", "Introduction (optional)"),
        h("div.fields", edit.text("organiser", "Who is asking"), edit.text("contact", "How voters can reach you")),
        h("p.muted.small", "All that you write on this page becomes public at the launch."),
      ),
      list,
      h("div.actions.spread-out", button("add-question", "", "Add a question", add), h("a.button.primary", { href: `#/poll/${id}/import` }, "Next: voters")),
    ),
    h("div.stack",
      card("Settings", null,
        closingFields(plan, changed),
        edit.tick("shuffle", "Shuffle the options for each voter"),
        edit.tick("unlisted", "Leave it out of the public list.", "That does not make it secret."),
        h("details", h("summary", { id: "more" }, "More settings"), h("div.stack",
          edit.number("min_ballots", "Fewest votes for a result", "With fewer, nothing is opened. If empty: ten; half of under 20 voters, but at least 3; a twentieth of over 200, up to 100."),
          edit.number("group_minimum", "Fewest votes for a group's result", "Votes cast, not voters. A lower number shows more groups, and hides each vote less well.", "20"),
          edit.number("spare", "Spare links", "For added voters. If empty: a tenth of the voters."),
          edit.number("committee", "Computers that guard the key", "More are safer, and cost more. If empty: 21, or 11 on a small network."),
        )),
      ),
    ),
  );
}
