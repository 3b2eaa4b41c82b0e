// What the console says before and after it ends a link, by replacing it or by removing its member.

import { h, notice, quoted } from "../common/dom.js";
import { readMeeting } from "./room.js";

/** @typedef {import("./times.js").Status} Status */

/** @type {(poll: Status & {roll?: string}) => Promise<{warning: unknown[], outcome: string}>} */
export async function endingOf(poll) {
  const polls = poll.roll ? (await readMeeting(poll.roll)).polls : [poll];
  const exposed = polls.filter(({ ended_links_change }) => ended_links_change);
  const warning = [
    h("p.small", "The old link can then cast no new vote. Any vote that it has cast stands, and a new link cannot change that."),
    exposed.length > 0 && notice("warn", "The old link can still change a vote",
      "Whoever has it and its change code can do so until the close of ", exposed.map(({ title }, i) => [i > 0 && ", ", "“", quoted(title), "”"]),
      ". The network stops that only in polls that are launched once it runs edition 5 of its rules."),
  ];
  return { warning, outcome: exposed.length > 0 ? "can cast no new vote" : "can no longer vote" };
}
