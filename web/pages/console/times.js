// When a poll opens, and moving its close.

import { h, notice, quoted } from "../common/dom.js";
import { date, number } from "../explorer/format.js";
import { api, get, Problem } from "./api.js";
import { button, closeDialog, dialog, editing, form, instantOf, live, localInput, readLocal, zone } from "./controls.js";

/**
 * What these pages read of a poll's status.
 * @typedef {object} Status
 * @property {string} id
 * @property {string} title
 * @property {string} stage
 * @property {number} [number]
 * @property {number} voters
 * @property {number} voted
 * @property {number} min_ballots
 * @property {number} closes_ms
 * @property {number} latest_close_ms
 * @property {string} [cannot_close]
 * @property {{at: string, from: string, to: string}[]} [close_moves]
 * @property {boolean} [in_meeting]
 * @property {boolean} [is_election]
 * @property {string} [part_of] its election
 * @property {{at_ms: number}} [shown] if the chair has put it on the room's screen
 * @property {boolean} [may_set_aside]
 * @property {boolean} [set_aside]
 * @property {boolean} [marked_aside]
 * @property {boolean} [ended_links_change]
 * @property {{needed: string, cast: string, met: boolean}} [quorum] by weight
 * @property {number} [news_ms]
 * @property {boolean} [weighted]
 * @property {boolean} [cancelled]
 * @property {boolean} has_result
 * @property {boolean} [locked]
 * @property {{audit?: string}} archive
 * @property {string} [failure]
 * @property {string} [trouble]
 * @property {string} [danger]
 * @property {string} [page]
 * @property {Record<string, any>} plan
 */

const dayMs = 24 * 3_600_000;

/**
 * Edits a time of a plan, which is one of some choices or else an instant.
 * @param {Record<string, any>} plan
 * @param {string} key
 * @param {string} label
 * @param {[string | undefined, string][]} choices the last of which is "date"
 * @param {() => void} changed
 */
function timeFields(plan, key, label, choices, changed) {
  const isChoice = choices.some(([value]) => value === plan[key]);
  const typed = { choice: isChoice ? plan[key] : "date", date: localInput((!isChoice && Date.parse(plan[key])) || Date.now() + dayMs) };
  const edit = editing(typed, key, () => {
    day.hidden = typed.choice !== "date";
    plan[key] = day.hidden ? typed.choice : instantOf(typed.date) || "no date";
    changed();
  });
  const day = edit.text("date", "Date and time", `In your time zone, ${zone}.`, { type: "datetime-local" });
  day.hidden = isChoice;
  return [edit.choice("choice", label, choices, undefined), day];
}

/** @type {(plan: Record<string, any>, changed: () => void) => unknown[]} */
export const openingFields = (plan, changed) => timeFields(plan, "opens", "Voting opens", [[undefined, "At the launch"], ["date", "On a date"]], changed);

/** @type {(plan: Record<string, any>, changed: () => void) => unknown[]} */
export const movingFields = (plan, changed) => [
  timeFields(plan, "earliest_close", "You may close it early", [[undefined, "Once everybody has voted"], ["0s", "At any time"], ["date", "From a date"]], changed),
  timeFields(plan, "latest_close", "You may extend it", [[undefined, "By as long again, up to a week"], ["date", "Up to a date"]], changed),
];

/** How a poll stands against its quorum, if it has one. @param {Status} poll */
export function quorumLine({ quorum }) {
  if (!quorum) return null;
  const figures = `It needs ${number(/** @type {any} */ (quorum.needed))}, and the votes cast weigh ${number(/** @type {any} */ (quorum.cast))}.`;
  return h("div.quorum", notice(quorum.met ? "good" : "warn", quorum.met ? "The quorum is met" : "The quorum is not met", figures));
}

/** Names those that stand in the way of an early close, or would decide nothing. @param {Status[]} contests */
function shortContests(contests) {
  const open = contests.filter(({ stage }) => stage === "open");
  /** @type {(title: string, some: Status[]) => unknown} */
  const warning = (title, some) => some.length > 0 && notice("warn", title, quoted(some.map((contest) => `“${contest.title}”`).join(", ")));
  return [
    warning("It cannot close early until these have enough votes for a result", open.filter(({ voted, min_ballots }) => voted < min_ballots)),
    warning("These lack their quorum, and if you close now they will decide nothing", open.filter(({ quorum }) => quorum?.met === false)),
  ];
}

/**
 * Its figures keep up with the votes until it is answered.
 * @type {(title: string, label: string, path: string, latest: () => Promise<Status>, everyMs?: number) => Promise<void>}
 */
export async function closeVotingDialog(title, label, path, latest, everyMs) {
  const standing = live(async () => {
    const poll = await latest();
    return [
      h("p", `${number(poll.voted)} of ${number(poll.voters)} have voted on “${poll.title}”. It closes in three seconds, for good.`),
      quorumLine(poll),
      poll.quorum?.met === false && h("p", "If you close it now, it will decide nothing."),
      poll.is_election && shortContests(await get(`${path}/contests`, undefined)),
    ];
  }, everyMs);
  await standing.refresh();
  dialog(title, form("confirm", label, () => api("POST", `${path}/close`).then(closeDialog), standing));
}

/** @type {(path: string, latest: () => Promise<Status>, noun: string) => unknown[]} */
export function moveButtons(path, latest, noun) {
  const close = async () => {
    const { cannot_close } = await latest();
    if (cannot_close) throw new Problem(cannot_close);
    await closeVotingDialog(`Close this ${noun} now?`, `Close the ${noun}`, path, latest);
  };
  return [button("extend", "", "Extend…", async () => extensionDialog(await latest(), path, noun)), button("close-early", "", "Close now…", close)];
}

/** @type {(poll: Status, path: string, noun: string) => void} */
function extensionDialog({ closes_ms, latest_close_ms, is_election }, path, noun) {
  if (latest_close_ms <= closes_ms) throw new Problem(`This ${noun} cannot stay open any longer. That limit was fixed at its launch.`);
  const when = { at: localInput(Math.min(closes_ms + dayMs, latest_close_ms)) };
  const extend = async () => {
    const closes = readLocal(when.at).getTime();
    // An extension of an election that was cut short is finished with the same time.
    if (closes < closes_ms || (closes === closes_ms && !is_election) || closes > latest_close_ms) throw new Problem(`Choose a time after ${date(closes_ms)}, and no later than ${date(latest_close_ms)}.`);
    await api("POST", `${path}/extend`, closes);
    closeDialog();
    return `It now closes ${date(closes)}. Reminders that are still to come have moved with it.`;
  };
  dialog(`Extend this ${noun}`, form("confirm", "Extend it", extend,
    h("p.small", `It closes ${date(closes_ms)}, and can stay open until ${date(latest_close_ms)}. Voters see the new time, and the result shows each move.`),
    editing(when, "extend").text("at", "The new close", `In your time zone, ${zone}.`, { type: "datetime-local", required: true })));
}
