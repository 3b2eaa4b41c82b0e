// A second verifier of Quorumglass polls, for Node 20 and browsers. docs/auditors.md says what it checks.
import { checkAuthors } from "./audit/authors.js";
import { checkKey, checkResult, checkShares } from "./audit/committee.js";
import { checkDraw } from "./audit/draw.js";
import { Poll } from "./audit/poll.js";
import { checkReceiptOrLoss } from "./audit/receipt.js";
import { checkLog, restoreLeftInLine } from "./audit/record.js";
import { Finding, Report, requiring } from "./audit/report.js";
import { checkRules, checkShape } from "./audit/rules.js";
import { checkDetails } from "./audit/v3/details.js";
import { checkLock } from "./audit/v3/lock.js";
import { checkPaper } from "./audit/v3/paper.js";
import { versionOf } from "./audit/versions.js";
import { hex, need } from "./bytes.js";
import { Log } from "./log/log.js";
import { readGenesis } from "./log/network.js";
import { Archive } from "./sources/archive.js";
import { Gateways } from "./sources/gateways.js";

export { openZip } from "./sources/zip.js";

/**
 * Audits a whole archive, trusting only `genesis`, which is the text of the genesis file. `files` is as
 * openZip gives it, and `receipt` and `paper` the bytes of those files, if any. Resolves to a report, whatever
 * its verdict, and throws only if the genesis or the archive cannot be read at all, they are of different networks, or the receipt is false.
 */
export async function auditArchive({ genesis, files, receipt, paper }) {
  const network = readGenesis(genesis);
  const source = new Archive(files);
  const record = await source.record(network);
  if (record.requested?.spec && record.final && record.payment) return audit(network, await source.logOf(network), record, source, { quick: false, receipt, paper });
  const report = new Report();
  await report.check("log", () => requiring("not in the log")(false, "poll.json lacks the poll's request, end or payment"));
  return unopened(report, false);
}

// The report on a poll whose record is not there to be checked.
const unopened = ({ verdict, checks, findings }, quick) => ({ verdict, established: false, quick, checks, findings, shutOut: [] });

/**
 * Makes the quick audit of a finished poll, by its number, through the URLs in `gateways`. It trusts only
 * `genesis`, or if that is not given, `networkId` in hex. Resolves to a report, and throws if `signal` aborts.
 * The report's `falseAnswers` are what gateways said against the log, which by themselves make no poll faulty.
 */
export async function quickCheck({ gateways, genesis, networkId, poll, signal }) {
  const source = new Gateways(gateways, signal);
  const report = new Report();
  let opened;
  await report.check("log", async () => {
    const network = genesis ? readGenesis(genesis) : await source.network(networkId);
    const log = new Log(network);
    opened = [network, log, await source.record(log, BigInt(poll))];
  });
  return { ...(opened ? await audit(...opened, source, { quick: true }) : unopened(report, true)), falseAnswers: source.falseAnswers };
}

async function audit(network, log, record, source, { quick, receipt, paper }) {
  need(log.erasAt(0n).length > 0, "the record of one of the log's eras is missing");
  const version = versionOf(record);
  const poll = new Poll(network, log, record, source, version);
  const proved = await poll.proved().catch(() => {}); // the check of the log reports that
  restoreLeftInLine(record, proved);
  poll.edition = proved?.events.requested.jobEdition ?? 0;
  poll.gatewaysServed = proved?.events.sealed?.gatewaysServed ?? 0;
  poll.votersLeft = proved?.events.sealed?.votersLeft ?? 0;
  const report = new Report();
  const run = (name, check) => report.check(name, () => check(poll, report));

  await run("log", checkLog);
  await run("authors", checkAuthors);
  await run("rules", checkRules);
  if (!wellShaped(poll)) return summary(poll, report, quick);
  if (poll.spec.detailsSize > 0) await run("details", checkDetails);
  if (record.sealed) await run("seal", version.checkSeal);
  await run("draw", checkDraw);
  if (version.checkRoll && !quick) await run("roll", version.checkRoll);
  if (record.keyed && !quick) {
    await run("key", checkKey);
    await run("ballots", version.checkBallots);
  }
  if (!poll.failure) {
    const onSlices = (name, check) => (quick ? checkQuickly(poll, report, name, check) : run(name, () => check(report, summedSlices(poll))));
    const hasLock = poll.spec.lockKey.length > 0;
    await onSlices("shares", (own, slicesOf) => checkShares(poll, own, slicesOf));
    if (hasLock) await onSlices("lock", (_, slicesOf) => checkLock(poll, slicesOf));
    if (!hasLock || poll.pad) await run("result", checkResult);
  }
  await run("fee", version.checkFee);
  if (receipt) await run("receipt", () => checkReceiptOrLoss(poll, receipt));
  if (paper) await run("paper", () => checkPaper(poll, paper));
  return summary(poll, report, quick);
}

const summedSlices = (poll) => async (members) => {
  const { slices } = await poll.dealings();
  return members.map((member) => slices[member - 1]);
};

// The log does not name the gateways' slices. So no member is blamed until they have been summed again from the dealings.
async function checkQuickly(poll, report, name, check) {
  const { source } = poll;
  const first = new Report();
  await first.check(name, () => check(first, (members) => source.slices(members)));
  if (first.verdict === "ok") return void report.checks.push(...first.checks);
  await report.check(name, () => check(report, summedSlices(poll)));
  if (first.verdict === "faulty" && report.checks.at(-1).verdict === "ok") source.blameForSlices();
}

// The check of the rules has reported a record that is not.
function wellShaped(poll) {
  try {
    checkShape(poll);
    return true;
  } catch (error) {
    if (error instanceof Finding) return false;
    throw error;
  }
}

// Counts and weights are BigInts. `record` is the record that was audited, as log/schema.js lays it out.
async function summary(poll, { verdict, checks, findings }, quick) {
  const notes = await poll.notes().catch(() => []); // the check of the authors has reported any that are false
  const { record, failure, turnout, count } = poll;
  const signers = record.final.batchesSigned.map((batches, i) => ({ member: i + 1, operator: hex(poll.operator(i + 1) ?? []), batches }));
  return {
    poll: { poll: Number(record.id), title: poll.spec.title, ...(poll.spec.paper && { takesPaper: true }), failure, ballots: turnout.ballots, weight: turnout.weight },
    verdict,
    established: verdict === "ok" && !quick && !failure && !poll.isLocked,
    ...(poll.isLocked && { locked: true }),
    quick,
    checks,
    findings,
    signers: quick || count?.unavailable.length > 0 ? signers.filter((signer) => signer.batches > 0) : [],
    keepers: count?.keepers ?? [],
    unavailableSerials: count?.unavailable.sort((a, b) => a - b) ?? [],
    cutShort: record.sealed?.cutShort ?? false,
    shutOut: poll.version.shutOut(poll, notes),
    counts: poll.result?.counts ?? record.final.counts,
    questions: poll.result?.questions,
    record,
  };
}
