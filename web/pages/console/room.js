// The screen that a meeting sees. It names no member, and has nothing to press.

import { h, notice, quoted } from "../common/dom.js";
import { answersCard } from "../explorer/answers.js";
import { chart } from "../explorer/charts.js";
import { number } from "../explorer/format.js";
import { bar } from "../explorer/parts.js";
import { get } from "./api.js";
import { live } from "./controls.js";
import { attendanceFigures, attendanceLine, isTaken, readAttendance } from "./present.js";
import { may } from "./rights.js";
import { quorumLine } from "./times.js";

/** @typedef {import("./times.js").Status} Status */

/** How often a meeting's pages ask the console, which answers from its own disk. */
export const meetingPaceMs = 250;

/** Whether the chair has closed it. This computer's clock is not to be trusted for that. @param {Status} poll */
export const isClosing = ({ close_moves = [] }) => close_moves.slice(-1).some(({ from, to }) => Date.parse(to) < Date.parse(from));

const meetingMs = 12 * 3_600_000;

/** @param {Status} poll */
const isOfThisMeeting = ({ in_meeting, marked_aside, stage, closes_ms = Infinity, shown }) =>
  !marked_aside && stage !== "draft" && Math.max(in_meeting ? closes_ms : 0, shown?.at_ms ?? 0) > Date.now() - meetingMs;

/** @param {Status} [poll] */
export const isUnderWay = (poll) => ["launching", "opening", "open"].includes(poll?.stage ?? "");

/** Returns a roll, its polls, the motion that was last opened or closed, and any others that are under way. @param {string} id */
export async function readMeeting(id) {
  /** @type {Status[]} */
  const all = await get(`polls/${id}/polls`, undefined);
  const polls = all.slice(0, -1);
  /** @param {Status} poll */
  const order = ({ news_ms }) => news_ms ?? Number.MAX_VALUE;
  const [current, ...others] = polls.filter(isOfThisMeeting).sort((a, b) => order(b) - order(a));
  return { roll: all[polls.length], polls, current, alsoOpen: others.filter(isUnderWay) };
}

/** Returns a function that fetches each checked result once, with its questions. */
export function resultReader() {
  /** @type {Map<string, any[]>} */
  const known = new Map();
  return async (/** @type {Status} */ { id }) => {
    const both = known.get(id) ?? (await Promise.all([get(`polls/${id}/result`, undefined), get(`polls/${id}/preview`, undefined)]));
    known.set(id, both);
    return { result: both[0], asked: both[1].questions };
  };
}

/**
 * How a motion stands, as both the chair and the room see it.
 * @param {Status} poll
 * @param {ReturnType<typeof resultReader>} readResult
 */
export async function progressOf(poll, readResult) {
  const { stage, voted, voters } = poll;
  if (stage === "launching" || stage === "opening") return notice("busy", "Voting is about to open");
  if (poll.set_aside) return [notice("warn", "Set aside", "Its votes were never opened, and nothing is decided."), quorumLine(poll)];
  if (stage === "failed") return poll.cancelled ? notice("warn", "Withdrawn") : [notice("warn", "No result", poll.failure), quorumLine(poll)];
  if (poll.archive.audit === "faulty") return notice("bad", "The audit found a fault", "Do not rely on this result.");
  if (poll.locked && stage === "complete") return notice("warn", "The result is locked", "It is shown here once the organiser releases it.");
  if (poll.has_result && !may("read")) return notice("good", "The votes are counted", h("a", { href: poll.page, target: "_blank" }, "The result"));
  if (poll.has_result) {
    const { result, asked } = await readResult(poll);
    // The room has just seen the chair close it. And the network's count of voters includes those who have left.
    const close_moves = isClosing(poll) && result.close_moves?.length === 1 ? undefined : result.close_moves;
    return [
      answersCard({ ...result, voters, close_moves }, asked),
      result.questions.filter((/** @type {{kind: string}} */ { kind }) => kind === "motion").map((/** @type {any} */ question) => chart(question, result.weight, {}, () => {})),
      result.unproved ? notice("warn", "These figures come without proofs") : h("p.muted", { id: "checked" }, `✓ Its ${result.paper ? "online votes' " : ""}proofs are checked. Anyone can check them again at `, h("code", poll.page)),
    ];
  }
  const [tone, word] = stage !== "open" ? ["work", "Closed. Counting…"] : isClosing(poll) ? ["warn", "Closing now"] : ["busy", "Voting is open"];
  return [
    h("p", h(`span.pill.${tone}`, { id: "motion-state" }, word)),
    h("p", { id: "motion-turnout" }, h("span.figure", number(voted)), h("span.muted", ` of ${number(voters)} have voted`)),
    bar(voted, voters, ".tall"),
    quorumLine(poll),
  ];
}

/** A motion's text is its title, but a poll that is put on the screen may have both. @param {Status} poll */
export function onlyQuestionOf({ title, plan: { questions } }) {
  return questions?.length === 1 && questions[0].text !== title && h("p", quoted(questions[0].text));
}

/** @param {string} id */
export async function roomPage(id) {
  const readResult = resultReader();
  const screen = async () => {
    const [{ current, alsoOpen }, attendance] = await Promise.all([readMeeting(id), readAttendance(id)]);
    if (!current) return [h("h2.motion", "No vote is open yet"), isTaken(attendance) && attendanceFigures(attendance), h("p.muted", "Open your link now. Each motion appears there when voting opens.")];
    return [
      h("h2.motion", quoted(current.title)),
      onlyQuestionOf(current),
      await progressOf(current, readResult),
      current.stage === "open" && (current.trouble ? notice("warn", "This count may be out of date") : h("p.muted", "Open your link to vote.")),
      isTaken(attendance) && attendanceLine(attendance),
      alsoOpen.map(({ title, voted, voters, quorum }) =>
        notice("busy", ["Still open: ", quoted(title)], `${number(voted)} of ${number(voters)} have voted.`, quorum && ` The quorum is ${quorum.met ? "met" : "not met"}.`)),
    ];
  };
  const room = h("div.room.stack", h("h1", quoted((await readMeeting(id)).roll.title)), live(screen, meetingPaceMs));
  // Nobody can scroll a wall.
  new ResizeObserver(() => (room.style.scale = Math.min(1, (0.98 * innerHeight - room.offsetTop) / room.offsetHeight))).observe(room);
  return room;
}
