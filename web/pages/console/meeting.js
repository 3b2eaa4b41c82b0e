// The chair's page: open a motion, watch the turnout, close it.

import { facts, h, notice } from "../common/dom.js";
import { count, date, number } from "../explorer/format.js";
import { headlineOf } from "../explorer/headline.js";
import { card, table } from "../explorer/parts.js";
import { api, get } from "./api.js";
import { attempt, button, closeDialog, confirm, dialog, editing, form, go, live } from "./controls.js";
import { stagePill, titleOf } from "./polls.js";
import { isClosing, isUnderWay, meetingPaceMs, onlyQuestionOf, progressOf, readMeeting, resultReader } from "./room.js";
import { attendanceFigures, isTaken, quorateNotice, readAttendance, staleNotice } from "./present.js";
import { may } from "./rights.js";
import { forgetDraft } from "./saving.js";
import { launch } from "./standing.js";
import { closeVotingDialog } from "./times.js";

/** @typedef {import("./times.js").Status} Status */
/** @typedef {ReturnType<typeof resultReader>} ResultReader */

/** @type {[string | undefined, string][]} */
const majorities = [[undefined, "More than half"], ["2/3", "Two thirds"], ["3/4", "Three quarters"]];

/** @type {[string | undefined, string][]} */
const bases = [[undefined, "The votes for and against"], ["present", "All who are present or represented"], ["roll", "The whole roll"]];

/** @type {(written: string, share: string) => string} */
const inWords = (written, share) => majorities.find(([value]) => value === share)?.[1] ?? written;

/** @param {{poll: Status, path: string}} context */
export async function meetingTab({ poll: roll, path }) {
  const readResult = resultReader();
  const first = await readMeeting(roll.id);
  const polls = async () => (await readMeeting(roll.id)).polls;
  const next = may("run") && card("Next motion", null, motionForm(roll, first.polls.find(({ id, in_meeting }) => in_meeting && id === first.current?.id)));
  const floor = live(async () => {
    const { current, alsoOpen } = await readMeeting(roll.id);
    return current && Promise.all([current, ...alsoOpen].map(async (poll, i) =>
      card(h("span.motion", titleOf(poll)), null, onlyQuestionOf(poll), await progressOf(poll, readResult), chairsControls(roll, poll, i > 0 ? `-${i}` : ""))));
  }, meetingPaceMs);
  return h("div.columns",
    h("div.stack", { id: "meeting" }, floor, live(async () => agendaCard(roll, await polls())), next, live(async () => votesCard(await polls(), readResult))),
    h("div.stack",
      card("Attendance", null, live(async () => {
        const attendance = await readAttendance(roll.id);
        return isTaken(attendance) ? attendanceFigures(attendance) : h("p.small", "Nobody has checked in. ", h("a", { href: `#/poll/${roll.id}/attendance` }, "Open the desk"));
      }, 1000)),
      card("The room's screen", null,
        h("p.small", "It shows the attendance, the motion, the turnout and the checked result, and no names. Drag its window to the projector."),
        h("div.actions", button("room", "", "Open the screen", () => void window.open(`/#/room/${roll.id}`, "room", "popup")))),
      may("run") && card("Between meetings", null,
        h("p.small", "A poll of any kind and length can use the same links. One that takes advance votes can be put on the screen at the meeting, and closed there."),
        h("div.actions",
          button("new-poll-on-roll", "", "New poll on this roll", async () => go(`poll/${await api("POST", `${path}/polls`)}`)),
          button("new-election-on-roll", "", "New election on this roll", async () => go(`poll/${await api("POST", `${path}/elections`)}`)),
          button("new-advance", "", "New motion with advance votes", async () => go(`poll/${await api("POST", `${path}/polls?advance=true`)}`))))));
}

/** Each button names its own motion, so none can act on one that has since taken its place. @type {(roll: Status, poll: Status, suffix: string) => unknown[]} */
function chairsControls(roll, poll, suffix) {
  const { id, stage, voted, min_ballots, cannot_close, may_set_aside, trouble, danger } = poll;
  const warnings = [danger && notice("bad", "This vote is at risk", danger), trouble && notice("warn", trouble, "The console keeps trying.")];
  if (stage !== "open" || isClosing(poll) || !may("run")) return warnings;
  const latest = async () => (await readMeeting(roll.id)).polls.find((other) => other.id === id) ?? poll;
  const close = () => closeVotingDialog("Close voting?", "Close voting", `polls/${id}`, latest, meetingPaceMs);
  const withdraw = () => confirm("Withdraw this motion?", `You can until somebody votes on “${poll.title}”.`, "Withdraw it", () => api("POST", `polls/${id}/cancel`));
  const ends = `“${poll.title}” ends now, on members' pages too. Its votes are never opened, and nothing is decided. This cannot be undone.`;
  const setAside = () => confirm("Set this motion aside?", ends, "Set it aside", () => api("POST", `polls/${id}/aside`));
  return [
    warnings,
    cannot_close && h("p.muted", { id: "cannot-close" }, voted < min_ballots ? `It can be closed once ${number(min_ballots)} have voted, so that each vote stays secret.` : cannot_close),
    cannot_close && voted > 0 && !may_set_aside && h("p.muted", `Until then it stays open, at most until ${date(poll.closes_ms)}. To set a motion aside, the network needs edition 5 of its rules.`),
    h("div.actions", !cannot_close && button(`close-voting${suffix}`, ".primary.large", "Close voting…", close), cannot_close && voted > 0 && may_set_aside && button(`set-aside${suffix}`, "", "Set it aside…", setAside)),
    voted === 0 && h("p", button(`withdraw${suffix}`, ".slight", "Withdraw the motion…", withdraw)),
  ];
}

/**
 * Shows a motion as it will be put, and opens it once the chair agrees.
 * @type {(roll: Status, id: string) => Promise<void>}
 */
async function offer(roll, id) {
  const [review, { polls, current, alsoOpen }, attendance] = await Promise.all([get(`polls/${id}/review`, undefined), readMeeting(roll.id), readAttendance(roll.id)]);
  const motion = polls.find((poll) => poll.id === id);
  const { unweighted } = motion?.plan ?? {};
  const open = async () => {
    await launch(`polls/${id}`, review);
    closeDialog();
    scrollTo(0, 0);
  };
  dialog("Open voting?", form("confirm", "Open voting", open,
    h("p.motion", titleOf({ title: motion?.title })),
    (isUnderWay(current) || alsoOpen.length > 0) && notice("warn", "Another motion is still open", "Members and the room will see both."),
    attendance.quorum?.met === false && quorateNotice(attendance),
    staleNotice(attendance),
    review.distinctive > 0 && notice("warn", "Votes may show", "The weights are unequal, so the totals may show how somebody voted."),
    facts(
      ...review.terms.filter((/** @type {{text: string}} */ { text }) => text !== motion?.title).map((/** @type {{name: string, text: string}} */ { name, text }) => [name, name === "To carry" ? text.replace(/^At least (\S+)/, inWords) : text]),
      ["Members", `${number(review.voters)}${unweighted ? ", with one vote each" : ""}`],
      ["A result needs", count(review.min_ballots, "vote")],
      ["Price", count(review.price, "coin")])));
}

/**
 * The rules of the last motion carry over, but not its majority or its lock, which differ between motions.
 * @type {(roll: Status, last?: Status) => unknown}
 */
function motionForm(roll, last) {
  const { quorum, min_ballots, unweighted } = last?.plan ?? {};
  const motion = { text: "", majority: undefined, majority_of: undefined, quorum, min_ballots, unweighted, locked: false };
  const edit = editing(motion, "motion");
  const fields = h("div.stack",
    edit.text("text", "The motion", "", { required: true, autocomplete: "off", placeholder: "That the accounts be adopted" }),
    h("div.fields", edit.choice("majority", "To carry, it needs", majorities, ""), edit.choice("majority_of", "Of", bases, "")));
  /** Puts it on the agenda, where it stays if the chair goes back. */
  const save = async () => {
    const id = await api("POST", `polls/${roll.id}/motions`, motion);
    Object.assign(motion, { text: "", majority: undefined, majority_of: undefined, locked: false });
    fields.querySelector("input").value = "";
    for (const list of fields.querySelectorAll("select")) list.selectedIndex = 0;
    element.querySelector("#motion-locked").checked = false;
    dispatchEvent(new Event("changed"));
    return id;
  };
  const element = form("open-voting", "Open voting…", async () => offer(roll, await save()), fields,
    h("details", h("summary", { id: "more" }, "Rules"), h("div.stack",
      edit.text("quorum", "Quorum of this vote (optional)", "The votes that must be cast: a number, or a share of the members' such as 50%.", {}),
      edit.number("min_ballots", "Fewest votes for a result", "If empty: ten; half of under 20 members, but at least 3; a twentieth of over 200, up to 100.", ""),
      edit.tick("locked", "Lock the result.", "The room and the public do not see it until you release it."),
      roll.weighted && [edit.tick("unweighted", "Count each member once", ""), edit.tick("votes_may_show", "Votes may show.", "Needed if the weights are unequal.")])));
  const later = h("button", { id: "add-motion", type: "button", onclick: () => element.reportValidity() && attempt(later, async () => void (await save())) }, "Add to the agenda");
  element.querySelector(".actions").append(later);
  return element;
}

/** @param {Status} poll */
const isOnAgenda = ({ in_meeting, stage }) => in_meeting && stage === "draft";

/** @param {Status} poll */
const link = (poll) => h("a", { href: `#/poll/${poll.id}` }, titleOf(poll));

/** @type {(roll: Status, polls: Status[]) => unknown} */
function agendaCard(roll, polls) {
  const agenda = polls.filter(isOnAgenda).reverse();
  return agenda.length > 0 && card("Agenda", null, agenda.map((poll, i) =>
    h("div.actions.spread-out", link(poll), may("run") && h("div.actions",
      button(`remove-${i}`, ".slight", ["Remove…", poll.title], () => confirm("Take this motion off the agenda?", poll.title, "Remove it", () => api("DELETE", `polls/${poll.id}`).then(() => forgetDraft(poll.id)))),
      button(`open-${i}`, "", ["Open voting…", poll.title], () => offer(roll, poll.id))))));
}

/** @type {(poll: Status, i: number) => unknown} */
function screenButton({ id, title, stage, in_meeting, is_election, marked_aside, shown }, i) {
  if (!may("run") || is_election || marked_aside || stage === "draft") return null;
  const takesOff = shown && !in_meeting; // a motion leaves the screen when another takes its place
  return [" ", button(`screen-${i}`, ".slight", [takesOff ? "Take off the screen" : "Put on the screen", title], () => api(takesOff ? "DELETE" : "POST", `polls/${id}/screen`))];
}

/** @type {(polls: Status[], readResult: ResultReader) => Promise<unknown>} */
async function votesCard(polls, readResult) {
  /** @param {Status} poll */
  const verdict = async (poll) => {
    if (!may("read") || !poll.has_result || poll.is_election || poll.locked || poll.marked_aside) return stagePill(poll);
    if (poll.archive.audit === "faulty") return h("span.pill.bad", "Audit failed");
    const { result: { questions: [question, ...more], quorum_met } } = await readResult(poll);
    return question.carried === undefined || more.length > 0 ? stagePill(poll) : h("strong", headlineOf(question, 1, quorum_met).lines[0]);
  };
  const rows = await Promise.all(polls.filter((poll) => !isOnAgenda(poll) && !poll.part_of).map(async (poll, i) => [[link(poll), screenButton(poll, i)], await verdict(poll)]));
  /** @param {number} i */
  const cell = (i) => (/** @type {unknown[]} */ row) => row[i];
  return rows.length > 0 && card("Votes of this roll", null, table("Votes of this roll", [["Vote", cell(0)], ["Outcome", cell(1), ".end"]], rows, ""));
}
