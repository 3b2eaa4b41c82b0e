// "Find your own ballot" in docs/auditors.md.
import { equal, need } from "../bytes.js";
import { Forked } from "../log/log.js";
import { parse } from "../log/protobuf.js";
import { eventsOfKind } from "./record.js";
import { Finding, requiring, Unavailable } from "./report.js";

function entryOf(poll, { serial, ballotDigest, proof }) {
  const [{ batch }] = eventsOfKind(poll, "batch", proof);
  const entry = batch.certificate?.entries.find((other) => other.serial === serial);
  need(entry && equal(entry.ballotDigest, ballotDigest) && !batch.skipped.includes(serial), "the receipt's batch did not count its ballot");
  return entry;
}

/** A receipt that does not hold is the caller's mistake, and says nothing of the poll. So it is thrown, and is no finding. */
export function readReceipt(poll, file, verify) {
  try {
    const receipt = parse("Receipt", file);
    need(receipt.job === poll.record.id && receipt.proof, "the receipt is not one of this poll's");
    poll.log.eras.learn(receipt.eras);
    return verify({ record: poll.record, log: poll.log.inEraOf(receipt.proof.checkpoint) }, receipt);
  } catch (error) {
    throw error instanceof Forked ? new Finding("forked log", error.message) : error;
  }
}

/** A receipt that the history lacks blames nobody if a reset came after it, and failed the poll. */
export async function checkReceiptOrLoss(poll, file) {
  try {
    return await poll.version.checkReceipt(poll, file);
  } catch (error) {
    if (error.fault !== "receipt not counted" || !poll.reset || poll.failure !== "LedgerReset") throw error;
    const { eras, era } = poll.log;
    const signedIn = eras.of(parse("Receipt", file).proof.checkpoint);
    const isSinceReset = eras.lineOf(era).includes(signedIn) && signedIn.timeMs >= poll.reset.timeMs;
    throw isSinceReset ? error : new Finding("lost in a reset", "the receipt's ballot was lost when the ledger was reset");
  }
}

export function checkReceipt(poll, file) {
  const { serial, ballotDigest } = readReceipt(poll, file, entryOf);
  if (poll.record.keyed && !poll.batchCount) throw new Unavailable("not all the batches are here");
  const counted = poll.batchCount?.counted.get(serial) ?? [];
  requiring("receipt not counted")(equal(counted, ballotDigest), `the ledger signed the receipt of voter number ${serial}, and this history lacks its ballot`);
  return `the ballot of voter number ${serial} is among those that were counted`;
}
