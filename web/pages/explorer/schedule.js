// When a poll takes ballots, and each move of its close.

import { h, notice } from "../common/dom.js";
import { date } from "./format.js";

/** A meeting's moves are seconds apart. @param {number} ms */
const exactly = (ms) => new Date(ms).toLocaleString("en", { dateStyle: "medium", timeStyle: "long" });

/** The organiser could see the turnout when they chose, so a result shows every move. @param {import("../../module/quorumglass.js").Poll["moves"]} moves */
export function movesNotice(moves) {
  const lines = moves.map(({ atMs, fromMs, toMs }) => h("li", `On ${exactly(atMs)} it was ${toMs < fromMs ? "brought forward" : "extended"} from ${exactly(fromMs)} to ${exactly(toMs)}.`));
  return moves.length > 0 && notice("plain", "The organiser moved the closing time", h("ul", { id: "moves" }, lines));
}

/** @param {import("../../module/quorumglass.js").Result} result */
export function movesNoticeOf({ close_moves: moves = [] }) {
  return movesNotice(moves.map(({ at, from, to }) => ({ atMs: Date.parse(at), fromMs: Date.parse(from), toMs: Date.parse(to) })));
}

/** @type {(spec: {opensMs?: string, earliestCloseMs?: string}, closesMs: number) => unknown} */
export function openingNotice({ opensMs, earliestCloseMs }, closesMs) {
  const [opens, earliest] = [Number(opensMs), Number(earliestCloseMs)];
  return [
    opens > Date.now() && notice("plain", `Voting opens ${date(opens)}`),
    earliest < closesMs && notice("plain", earliest > Date.now() ? `Vote by ${date(earliest)}` : "Vote without delay", "The organiser may close this poll early."),
  ];
}
