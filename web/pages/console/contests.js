// The editor of an election's draft: its contests, and who may vote in each.

import { fill, h, notice, quoted } from "../common/dom.js";
import { count, number } from "../explorer/format.js";
import { card } from "../explorer/parts.js";
import { get, Problem, saveOver, ticket } from "./api.js";
import { button, confirm, dialog, editing } from "./controls.js";
import { fitNotice } from "./fit.js";
import { languagesCard } from "./languages.js";
import { pictureField } from "./pictures.js";
import { allSaved, saveSoon } from "./saving.js";
import { questionList, settingsCard } from "./write.js";

/** @typedef {{name: string, groups: {group: string, voters: number}[]}} Column */
/** @typedef {{members: number, columns: Column[], weighted: boolean}} Constituencies */
/** @typedef {{title?: string, questions: Record<string, any>[], for?: Record<string, string[]>, results_by?: string[]}} Contest */

/** @type {(title?: string, limits?: Contest["for"]) => Contest} */
const newContest = (title, limits) => ({ title, for: limits, questions: [{ kind: "pick", seats: 1 }] });

/** @param {Contest} contest */
const electorateOf = (contest) => Object.entries(contest.for ?? {}).map(([name, groups]) => `${name}: ${groups.join(" or ") || "nobody yet"}`).join(", and ") || "All members";

/**
 * Ticks that keep a list of texts.
 * @type {(id: string, choices: [string, unknown][], chosen: string[], changed: (chosen: string[]) => void) => unknown}
 */
function tickList(id, choices, chosen, changed) {
  const ticks = choices.map(([value]) => chosen.includes(value));
  const edit = editing(ticks, id, () => changed(choices.filter((_, i) => ticks[i]).map(([value]) => value)));
  return h("div.ticks", choices.map(([, label], i) => edit.tick(i, label, "")));
}

/**
 * A column or group that the roll no longer has is still shown, so that it can be taken out.
 * @type {(contest: Contest, id: string, columns: Column[], changed: () => void) => unknown}
 */
function whoMayVote(contest, id, columns, changed) {
  const lost = Object.keys(contest.for ?? {}).filter((name) => !columns.some((column) => column.name === name));
  const fields = [...columns, ...lost.map((name) => ({ name, groups: [] }))].map(({ name, groups }, c) => {
    const limit = { isLimited: contest.for?.[name] !== undefined };
    const list = h("div");
    const draw = () => {
      const chosen = contest.for?.[name];
      /** @type {[string, unknown][]} */
      const choices = groups.map(({ group, voters }) => [group, [quoted(group), h("span.muted", ` (${number(voters)})`)]]);
      for (const group of chosen ?? []) if (!choices.some(([value]) => value === group)) choices.push([group, [quoted(group), h("span.muted", " is not on the roll")]]);
      fill(list, chosen && tickList(`${id}-for${c}`, choices, chosen, (now) => {
        contest.for = { ...contest.for, [name]: now };
        changed();
      }));
    };
    const edit = editing(limit, `${id}-column${c}`, () => {
      contest.for = { ...contest.for, [name]: [] };
      if (!limit.isLimited) delete contest.for[name];
      draw();
      changed();
    });
    draw();
    return [edit.choice("isLimited", quoted(name), [[false, "Any"], [true, "Only these"]], undefined), list];
  });
  return h("fieldset.part", h("legend", "Who may vote"), h("div.stack",
    fields.length > 0 ? fields : h("p.muted.small", "All members. To limit a contest, the roll needs a column of groups, such as a region."),
    fields.length > 1 && h("p.muted.small", "A member must be in a ticked group of every column that is limited.")));
}

/** @type {(contest: Contest, id: string, roll: Constituencies, changed: () => void) => unknown[]} */
function contestFields(contest, id, { columns, weighted }, changed) {
  const edit = editing(contest, id, changed);
  const { list, addButton } = questionList(contest.questions ??= [], changed, `${id}-`, "If empty, it is the contest's title.");
  return [
    edit.text("title", "Title of the contest", "", { placeholder: "President" }),
    whoMayVote(contest, id, columns, changed),
    list,
    weighted && edit.tick("unweighted", "Count each member once.", "A transferable vote needs this."),
    h("details", h("summary", { id: `${id}-more` }, "More for this contest"), h("div.stack",
      edit.prose("description", "Introduction (optional)", ""),
      h("div.fields",
        edit.text("quorum", "Its own quorum", "If empty, the election's. A share is of those who may vote in it.", {}),
        edit.number("min_ballots", "Fewest votes for its result", "If empty, as in the election's settings.", "")),
      columns.length > 0 && tickList(`${id}-by`, columns.map(({ name }) => [name, ["Give its result by ", quoted(name), " too"]]), contest.results_by ?? [], (now) => {
        contest.results_by = now;
        changed();
      }),
      h("div.actions", addButton))),
  ];
}

/** @param {{poll: {id: string, plan: Record<string, any>, versions: object}, path: string}} context */
export async function contestsTab({ poll: { id, plan, versions }, path }) {
  /** @type {Constituencies & {problem?: string}} */
  const roll = await get(`${path}/constituencies`, undefined).catch((error) => {
    if (!(error instanceof Problem)) throw error;
    return { members: 0, columns: [], weighted: false, problem: error.message };
  });
  /** @type {Contest[]} */
  const contests = (plan.contests ??= []);
  const fit = fitNotice(path);
  const changed = () => {
    fill(document.querySelector("h1"), plan.title || "Untitled election");
    saveSoon(async () => {
      await saveOver(versions, `${path}/plan`, plan);
      fit.refresh();
    });
  };
  const opened = new Set(contests.length === 1 ? contests : []);
  const list = h("div.stack", { id: "contests" });
  /** @param {string} focus */
  const redraw = (focus) => {
    changed();
    draw();
    document.getElementById(focus)?.focus();
  };

  /** Its fields are made only once it is opened, since there may be hundreds. @type {(contest: Contest, i: number) => unknown} */
  const contestCard = (contest, i) => {
    const [summary, body] = [h("summary", { id: `c${i}` }), h("div.stack")];
    const name = `contest ${i + 1}`;
    const sumUp = () => fill(summary, `${i + 1}. `, quoted(contest.title || "Untitled contest"), h("span.muted.small", " · ", quoted(electorateOf(contest))));
    const moveUp = () => {
      contests.splice(i - 1, 2, contest, contests[i - 1]);
      redraw(`c${i - 1}`);
    };
    const remove = () => confirm("Remove this contest?", contest.title || "Untitled contest", "Remove it", () => {
      contests.splice(i, 1);
      redraw("add-contest");
    });
    const preview = async () => {
      await allSaved();
      await get(`${path}/contests/${i}/preview`, undefined); // which says what is wrong, if anything is
      dialog("As a voter sees it", h("iframe", { title: "The voting page", src: await ticket(`${id}/contests/${i}/preview`, undefined) }));
    };
    const open = () => body.hasChildNodes() || fill(body,
      contestFields(contest, `c${i}`, roll, () => (sumUp(), changed())),
      h("div.actions", button(`c${i}-preview`, "", ["Preview", name], preview), i > 0 && button(`c${i}-up`, "", ["Move up", name], moveUp), button(`c${i}-remove`, "", ["Remove…", name], remove)));
    const element = h("details.card.contest", { open: opened.has(contest), ontoggle: () => (element.open ? opened.add(contest) : opened.delete(contest)) }, summary, body);
    summary.addEventListener("click", open);
    sumUp();
    if (opened.has(contest)) open();
    return element;
  };
  const draw = () => fill(list, contests.map(contestCard));

  /** @param {Contest[]} more */
  const add = (more) => {
    if (more.length === 0) throw new Problem("Each of those groups has a contest of its own already.");
    opened.clear();
    opened.add(more[0]);
    redraw(`c${contests.push(...more) - more.length}-title`);
  };
  /** @param {Column} column */
  const addForEach = ({ name, groups }) => add(groups
    .filter(({ group, voters }) => voters > 0 && group !== "(no group)" && !contests.some((contest) => JSON.stringify(contest.for) === JSON.stringify({ [name]: [group] })))
    .map(({ group }) => newContest(`Seat for ${group}`, { [name]: [group] })));
  const edit = editing(plan, "poll", changed);
  draw();
  return h("div.columns",
    h("div.stack",
      roll.problem && notice("warn", "Settle the members first", roll.problem, " Until then, a contest cannot be limited to some of them."),
      card("About the election", roll.members > 0 && h("span.muted.small", count(roll.members, "member")),
        edit.text("title", "Title", "", { placeholder: "Elections 2027" }),
        edit.prose("description", "Introduction (optional)", ""),
        h("div.fields", edit.text("organiser", "Who is asking", "", {}), edit.text("contact", "How voters can reach you", "", {})),
        pictureField(plan, "logo", "poll-logo", changed),
        h("p.muted.small", "Each member gets one link, and sees only the contests that they may vote in. All that you write on this page becomes public at the launch.")),
      list,
      h("div.actions",
        button("add-contest", "", "Add a contest", () => add([newContest()])),
        roll.columns.map((column, c) => button(`add-each-${c}`, "", `Add one for each “${column.name}”`, () => addForEach(column)))),
      h("div.actions", h("a.button.primary", { href: `#/poll/${id}/launch` }, "Next: launch")),
      fit),
    h("div.stack", settingsCard(plan, changed, [
      roll.weighted && edit.tick("unweighted", "Count each member once, in every contest", ""),
      roll.weighted && edit.tick("votes_may_show", "Votes may show.", "Needed if the weights are unequal."),
      roll.columns.length > 0 && edit.tick("leaves_out", "Some groups have no contest of their own.", "Needed only if the console asks about a group that looks blank or misspelt."),
      edit.tick("paper", "Take paper ballots too.", "You add them after the close. It needs every question to be a pick or a motion."),
    ]), languagesCard(plan, path, changed)));
}
