// "Find your own ballot" in docs/auditors.md.
import { equal, need } from "../bytes.js";
import { parse } from "../log/protobuf.js";
import { eventsOfKind } from "./record.js";
import { blame, requiring, Unavailable } from "./report.js";

function readReceipt(poll, file) {
  const { job, serial, ballotDigest, proof } = parse("Receipt", file);
  need(job === poll.record.id && proof, "it is not one of this poll's");
  const [{ batch }] = eventsOfKind(poll, "batch", proof);
  const entry = batch.certificate?.entries.find((other) => other.serial === serial);
  need(entry && equal(entry.ballotDigest, ballotDigest) && !batch.skipped.includes(serial), "its batch did not count its ballot");
  return entry;
}

export function checkReceipt(poll, file) {
  const { serial, ballotDigest } = blame("not in the log", "the receipt", () => readReceipt(poll, file));
  if (poll.record.keyed && !poll.count) throw new Unavailable("not all the batches are here");
  const counted = poll.count?.counted.get(serial) ?? [];
  requiring("receipt not counted")(equal(counted, ballotDigest), `the ledger signed the receipt of serial ${serial}, and this history lacks its ballot`);
  return `the ballot of serial ${serial} is among those that were counted`;
}
