// "Carried polls" in audit/version-2.md.
import { equal, need } from "../bytes.js";
import { ciphertextDigest, readBallot, verifyBallot } from "../crypto/ballot.js";
import { addTo, pack, unpack } from "../crypto/field.js";
import { parse } from "../log/protobuf.js";
import { sha256 } from "../vendor/noble.js";
import { countBatches } from "./ballots.js";
import { ballotBytes } from "./batch.js";
import { checkTotal as checkOldTotal } from "./committee.js";
import { committeeWork, workWithBatches } from "./fee.js";
import { checkReceipt as checkBatchReceipt } from "./receipt.js";
import { blame, requiring } from "./report.js";
import { countRows, eachCiphertext } from "./v3/ballots.js";
import { Count } from "./v3/count.js";
import { ballotFile, checkReceipt as checkRowReceipt } from "./v3/rows.js";

/** @import { Poll } from "./poll.js" */
/** @import { Bundle, Row } from "./v3/rows.js" */

const adding = requiring("wrong total");

/**
 * Verifies a row's ballot, which is of version 2, and gives its ciphertext.
 * @param {Poll} poll
 * @param {Bundle} bundle
 * @param {Row} row
 */
async function checkBallot(poll, { index, folder }, row) {
  const subject = `voter number ${row.serial}`;
  const bytes = await ballotBytes(folder, ballotFile(row), subject, `bundle ${index}`);
  /** @type {any} */
  const ballot = blame("ballot altered", subject, () => readBallot(bytes));
  requiring("ballot altered")(equal(ballot.digest, row.digest), `${subject}: it is not the ballot that was acknowledged`);
  const [job, key] = [await poll.job(), await poll.key()];
  return blame("invalid ballot", subject, () => {
    need(equal([ballot.serial, ballot.group, ballot.weight, 0, 0], [row.serial, row.cell, row.weight, row.generation, row.turn]), "its row misdescribes it");
    verifyBallot({ number: poll.record.id, registrar: poll.spec.registrar, job, key }, ballot);
    return unpack(ballot.ciphertext, job.N + job.k);
  });
}

/**
 * @param {Poll} poll
 * @param {import("./report.js").Report} report
 */
export async function checkBallots(poll, report) {
  const { sealed, closed } = poll.record;
  const { count: frozen, total } = await countBatches(poll, report);
  if (!frozen) return "";
  await report.attempt(() => frozen.compareBatches());
  const isFrozen = (/** @type {Float64Array} */ sum) => !sealed?.frozenDigest.length || equal(ciphertextDigest(pack(sum)), sealed.frozenDigest);
  const hasFrozenSum = total && (await report.allHold([() => adding(isFrozen(total), "the frozen sum is not that of the batches' ballots")]));

  const count = Count.after(poll, frozen);
  const bundles = await countRows(poll, report, count, []);
  if (!bundles) return "";
  const confirmed = await eachCiphertext(report, bundles, count, (bundle, row) => checkBallot(poll, bundle, row), (_, ciphertext) => total && addTo(total, ciphertext));
  if (!confirmed || !hasFrozenSum) return "";
  if (!closed) return `${count.turnout.ballots} valid ballots, which were never decrypted`;
  adding(equal(ciphertextDigest(pack(total)), closed.totalDigest), "the committed total is not the sum of the ballots");
  return `${count.turnout.ballots} valid ballots, ${frozen.turnout.ballots} of them from before the upgrade, add up to the committed total`;
}

/** @type {typeof checkOldTotal} */
export function checkTotal(poll, job, bytes) {
  const { totalHash } = poll.record.closed;
  need(totalHash.length === 0 || equal(sha256(bytes), totalHash), "the record misstates its hash");
  return checkOldTotal(poll, job, bytes);
}

/** @param {Poll} poll */
export const paidWork = (poll) => (poll.turnout.batches > 0 ? workWithBatches(poll) : committeeWork(poll));

/** @type {(poll: Poll, file: Uint8Array) => string | Promise<string>} */
export const checkReceipt = (poll, file) => (parse("Receipt", file).row ? checkRowReceipt : checkBatchReceipt)(poll, file);
