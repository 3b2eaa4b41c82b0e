// Places the polls of an election whose details have gone, as those of one that was cancelled do while the rest are still open.

import { fromBase64 } from "../bytes.js";
import { isContest } from "./election.js";

/** @import { Message } from "./election.js" */
/** @import { Proved } from "../organising/election.js" */

/** Whether nobody can have voted in it, so that another may take its place. @param {Proved} record */
export const neverOpened = ({ keyed, final }) => !keyed && Boolean(final?.failure) && final?.failure !== "Cancelled";

/** The bytes with which a contest's nonce ends. @type {(message: {nonce?: string}, place: number) => number[]} */
export const contestNote = ({ nonce = "" }, place) => [...fromBase64(nonce).subarray(0, 3), place];

/** @param {Proved} record */
const noteOf = ({ nonce = "" }) => (atob(nonce).startsWith("once") ? fromBase64(nonce).subarray(12).join() : "");

/**
 * Gives a poll to each contest that has none, from among the outlived ones, which are by rising number.
 * A request's nonce names its election and its place. Version 4.0's do not, but a launch goes in the ballot's order. So if the election's
 * earliest known poll is 12, for its second contest, the first contest's is the last like it before 12, and the third's is the first like it after 12.
 * @type {(message: Message, records: (Proved | undefined)[], outlived: Proved[]) => (Proved | undefined)[]}
 */
export function withOutlived(message, records, outlived) {
  const ids = records.map((record) => Number(record?.id ?? Infinity));
  const earliest = Math.min(...ids);
  return records.map((record, place) => {
    if (record) return record;
    const likeWith = (/** @type {string} */ note) => outlived.filter((poll) => isContest(poll.requested.spec, message, place) && noteOf(poll) === note);
    const named = likeWith(contestNote(message, place).join());
    const like = named.length > 0 ? named : likeWith("");
    const before = like.filter(({ id }) => Number(id) < earliest).length;
    let at = named.length > 0 ? 0 : place < ids.indexOf(earliest) ? before - 1 : before;
    while (at >= 0 && at + 1 < like.length && neverOpened(like[at])) at++;
    return like[at];
  });
}
