// What only a standing roll's link shows: the list of its polls, and each one's result.

import { h, notice, quoted } from "../common/dom.js";
import { figuresOf, verdictOf } from "../common/outcome.js";
import { say, sayDate } from "../common/say.js";
import { now } from "./clock.js";
import { isShowing, live, show, tell } from "./frame.js";
import { shown, shownResult } from "./texts.js";
import { warningOf } from "./warning.js";
import { resultsAddress } from "./site.js";

/** @import { AgendaItem, Result } from "../../module/quorumglass.js" */
/** @typedef {AgendaItem & {isElection?: true, address: string, hasVoted: boolean, isDue: boolean}} Entry */

/** @param {AgendaItem & {isElection?: true}} entry */
export const titleOfEntry = (entry) => (entry.isElection ? (shown(entry).election?.title ?? entry.title) : shown(entry).title);

/** @param {Entry} entry */
function stateOf({ stage, opensMs, closesMs }) {
  if (stage === "Drawing" || stage === "KeyGen") return say("waiting");
  if (stage === "Voting") return opensMs > now() ? say("poll.opens", { date: sayDate(opensMs) }) : `${say("poll.closes")}: ${sayDate(closesMs)}`;
  return say(stage === "Complete" ? "result" : stage === "Failed" ? "failed" : "counting");
}

/** @param {Entry} entry */
function line(entry) {
  const { address, hasVoted, isDue } = entry;
  return h("li", h("a.card.stack.tight", { href: address },
    h("strong", quoted(titleOfEntry(entry) || say("poll.numbered", { poll: String(entry.id) }))),
    h("span.muted.small", stateOf(entry), hasVoted && ` · ${say("agenda.voted")}`),
    isDue && h("span.button.primary", say("agenda.vote")),
  ));
}

/**
 * @param {Entry[] | undefined} entries none until a gateway has answered
 * @param {boolean} isOneComing whether there is a poll that is not yet known to be for this link
 * @param {() => void} leave
 */
export function agenda(entries, isOneComing, leave) {
  tell({ entries, isOneComing });
  if (isShowing("agenda")) return;
  /** @param {{entries?: Entry[], isOneComing: boolean, hall: {isWithdrawn?: boolean}}} news */
  const list = ({ entries, isOneComing, hall: { isWithdrawn } }) => [
    isWithdrawn && notice("warn", say("refused.Revoked"), say("refused.Revoked.text")),
    isOneComing && notice("busy", say("agenda.coming")),
    entries && (entries.length > 0 ? h("ul.agenda.stack", entries.map(line)) : !isOneComing && notice("busy", say("agenda.none"))),
    !isWithdrawn && h("p.muted.small", say("agenda.secret")),
  ];
  show("agenda", () => [
    { heading: say("agenda"), lead: say("agenda.stay") },
    live(list),
    h("button.wide", { id: "leave", onclick: leave }, say("agenda.leave")),
  ]);
}

/** @type {(result: Result, id?: string) => HTMLElement} */
export function resultCard(counted, id = "result") {
  const result = shownResult(counted);
  return h("section.card.stack.tight", { id },
    h("h2", say(result.online_only ? "result.online" : "result"), result.title && [" · ", quoted(result.title)]),
    result.quorum_met === false && notice("warn", say("result.noQuorum")),
    result.online_only && notice("warn", say("result.onlineOnly")),
    (result.shut_out || result.full) && notice("warn", warningOf(result.shut_out, result.full)),
    result.questions.map((question) => [question.text && (id === "result" || question.text !== result.title) && h("h3", quoted(question.text)), verdictOf(question, result.quorum_met), figuresOf(question)]),
    h("p.muted.small", say("result.turnout", result), " ", result.weight !== result.ballots && [say("result.weighted", result), " "], say("result.checked"), " ", h("a", { href: resultsAddress(result.poll), target: "_blank" }, say("result.more"))),
  );
}
