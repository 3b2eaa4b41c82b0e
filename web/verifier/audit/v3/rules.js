// What "The record" in docs/archives.md adds to version 2's check of the rules.
import { equal } from "../../bytes.js";
import { same } from "../../log/protobuf.js";
import { requiring } from "../report.js";
import { enoughBallots } from "../rules.js";
import { checkElectorate } from "./contest.js";
import { closeRange } from "./request.js";

/** @import { Poll } from "../poll.js" */

const rule = requiring("broken rule");

/** W in docs/ballot-path.md. */
const leastNoticeMs = 3000n;

/** @param {Poll} poll */
function checkMoves(poll) {
  const { record, spec } = poll;
  const { earliest, latest } = closeRange(spec);
  rule(record.moves.length <= 16, "the close was moved too often");
  let before = { timeMs: record.keyed?.timeMs, closesMs: spec.closesMs };
  for (const move of record.moves) {
    const { number, timeMs, closesMs } = move;
    rule(record.keyed && timeMs >= before.timeMs && timeMs < before.closesMs, `move ${number} was made while the poll was not open to it`);
    rule(closesMs >= timeMs + leastNoticeMs, `move ${number} gave too little notice`);
    const promised = poll.edition >= 5 && !spec.earliestCloseMs ? before.closesMs : earliest;
    rule(closesMs <= latest && (closesMs >= promised || spec.changes === 0), `move ${number} is outside the request's range`);
    rule(closesMs >= before.closesMs || enoughBallots(poll), `move ${number} brought forward the close of a poll with too few ballots`);
    before = move;
  }
}

/** @param {Poll} poll */
export function checkRules(poll) {
  const { drawn, final } = poll.record;
  const unsigned = final.batchesSigned.length === (drawn?.committee.length ?? 0) && !final.batchesSigned.some(Boolean);
  rule(poll.turnout.batches === 0 && unsigned, "the record has batches, which its version does not");
  rule(final.shares.every((share) => share.anchorHash.length === 0), "a share has an anchor");
  checkMoves(poll);
  checkElectorate(poll);
  checkEdition(poll);
}

/**
 * Checks the rules that hold for a carried poll too.
 * @param {Poll} poll
 */
export function checkEdition({ record: { keyed, sealed, closed }, spec, turnout, failure, closesMs }) {
  rule(sealed || failure === "LedgerReset" || same("Turnout", turnout, {}), "the poll has a turnout, and no seal");
  rule(!closed || equal(closed.withheld, sealed.withheld), "the total withholds other groups than the seal");
  rule(!closed || (closed.timeMs >= sealed.timeMs && closed.timeMs < closesMs + spec.decryptWindowMs), "the total came out of time");
  rule(failure !== "CommitteeUnreachable", "the poll failed as CommitteeUnreachable, which its version cannot");
  rule(failure !== "LedgerUnavailable" || !keyed || sealed, "the poll failed as LedgerUnavailable, and was never sealed");
  if (failure !== "DecryptionTimeout" || !closed) return;
  rule(2n * ((sealed.timeMs - closesMs) / 2n + closed.timeMs - sealed.timeMs) <= spec.decryptWindowMs, "members are blamed, though the total came late");
}
