// The check of the ballots: "The work" in docs/archives.md.
import { equal, list, need } from "../../bytes.js";
import { addTo, unpack } from "../../crypto/field.js";
import { ballotDigest, readBallot, verifyBallot } from "../../crypto/v3/ballot.js";
import { groupsOfCell, precinctsOf } from "../../crypto/v3/plan.js";
import { readTotal, writeTotal } from "../../crypto/v3/total.js";
import { same } from "../../log/protobuf.js";
import { checkInTime, compareAfterClose, compareTurnout } from "../ballots.js";
import { ballotBytes } from "../batch.js";
import { blame, requiring, Unavailable } from "../report.js";
import { Count } from "./count.js";
import { ballotFile, inLogOrder, provedBundles } from "./rows.js";
import { sealDigest } from "./seal.js";

/** @import { Job } from "../../crypto/v3/job.js" */
/** @import { Poll } from "../poll.js" */
/** @import { Report } from "../report.js" */
/** @import { Bundle, Row } from "./rows.js" */

/** @param {number} holders */
const keepersIn = (holders) => list(32, (i) => i + 1).filter((keeper) => (holders >>> (keeper - 1)) & 1);

/**
 * @param {Poll} poll
 * @param {Bundle} bundle
 */
function checkHolders({ log, record }, { index, bundled }) {
  const [network] = log.erasAt(index);
  const keepers = keepersIn(bundled.holders);
  const isQuorum = keepers.length === network.signers && keepers.every((keeper) => keeper <= network.replicas.length);
  requiring("wrong certificate")(isQuorum && bundled.shard === record.requested.shard, `bundle ${index} was not held by ${network.signers} boxes of the poll's shard`);
}

/**
 * Goes through the rows, the roll's changes and the moves in the order of the log. Says whether all held.
 * @param {Poll} poll
 * @param {Report} report
 * @param {Bundle[]} bundles
 * @param {Count} count
 * @param {import("./roll.js").Change[]} changes
 */
async function recount(poll, report, bundles, count, changes) {
  const { events } = await poll.proved();
  /** @param {Bundle} bundle */
  const stepsOf = (bundle) => [
    () => checkInTime(poll, `bundle ${bundle.index}`, bundle.index, bundle.bundled.timeMs),
    () => requiring("ballot added")(!events.carried || bundle.index > events.carried.index, `bundle ${bundle.index} came before the upgrade`),
    () => checkHolders(poll, bundle),
    ...bundle.rows.map((row) => () => count.take(row, bundle.bundled.timeMs)),
  ];
  const leaves = [
    ...bundles.map((bundle) => ({ index: bundle.index, steps: stepsOf(bundle) })),
    ...changes.map((change) => ({ index: change.index, steps: [() => count.changeRoll(change)] })),
    ...events.moved.map(({ index, moved }) => ({ index, steps: [() => count.checkMove(moved)] })),
  ];
  return report.allHold(leaves.sort(inLogOrder).flatMap(({ steps }) => steps));
}

/**
 * Verifies the ballot of one row, and gives its ciphertext.
 * @param {Poll} poll
 * @param {Bundle} bundle
 * @param {Row} row
 * @param {Row | undefined} before the row of its voter's turn before
 */
async function checkBallot(poll, { index, folder }, row, before) {
  const subject = `voter number ${row.serial}`;
  const bytes = await ballotBytes(folder, ballotFile(row), subject, `bundle ${index}`);
  requiring("ballot altered")(equal(ballotDigest(bytes), row.digest), `${subject}: it is not the ballot that was acknowledged`);
  const [job, key] = [await poll.job(), await poll.key()];
  return blame("invalid ballot", subject, () => {
    const ballot = readBallot(bytes);
    need(same("Row", ballot, row), "its row misdescribes it");
    need(same("Row", ballot.parent, before), "it changes a ballot that was not taken");
    verifyBallot({ number: poll.record.id, registrar: poll.spec.registrar, job, key }, ballot);
    return unpack(ballot.ciphertext, job.N + job.k);
  });
}

/**
 * Hands on the ciphertext of each row whose ballot holds, notes the others in the count, and says whether there are none.
 * @param {Report} report
 * @param {Bundle[]} bundles
 * @param {Count} count
 * @param {(bundle: Bundle, row: Row) => Promise<Float64Array>} verify
 * @param {(row: Row, ciphertext: Float64Array) => unknown} take
 */
export async function eachCiphertext(report, bundles, count, verify, take) {
  const unavailable = new Set(count.unavailable);
  let unconfirmed = 0;
  for (const bundle of bundles) {
    for (const row of bundle.rows) {
      const ciphertext = await report.attempt(() =>
        verify(bundle, row).catch((error) => {
          if (error instanceof Unavailable) unavailable.add(row.serial);
          throw error;
        }),
      );
      if (ciphertext) take(row, ciphertext);
      else unconfirmed |= bundle.bundled.holders;
    }
  }
  count.unavailable = [...unavailable];
  count.keepers = keepersIn(unconfirmed);
  return unconfirmed === 0;
}

/**
 * Verifies every ballot. If they all hold, it gives the plan's sums of each voter's last.
 * @param {Poll} poll
 * @param {Report} report
 * @param {Bundle[]} bundles
 * @param {Count} count
 */
async function addUp(poll, report, bundles, count) {
  /** @type {Job} */
  const job = await poll.job();
  const { released, precincts } = count.plan();
  /** @type {(name: string | number, from: number, to: number) => [string | number, {ciphertext: Float64Array, from: number, to: number}]} */
  const sumOf = (name, from, to) => [name, { ciphertext: new Float64Array(job.N + job.k), from, to }];
  const sums = new Map([
    ...["everyone", ...released].map((group) => sumOf(group, 0, job.block)),
    ...precincts.map((ballots, i) => sumOf(`precinct ${i}`, job.block, job.block + 3 * ballots)),
  ]);
  const precinctOf = precinctsOf(poll.turnout.rowsDigest, job.ranked ? [...count.voters.keys()] : []);
  /** @param {Row} row */
  const turnsOf = (row) => count.voters.get(row.serial) ?? [];
  const confirmed = await eachCiphertext(report, bundles, count, (bundle, row) => checkBallot(poll, bundle, row, turnsOf(row)[row.turn - 1]), (row, ciphertext) => {
    if (row !== turnsOf(row).at(-1)) return;
    for (const name of ["everyone", ...groupsOfCell(job, row.cell), `precinct ${precinctOf.get(row.serial)}`]) {
      if (sums.has(name)) addTo(sums.get(name)?.ciphertext, ciphertext);
    }
  });
  return confirmed ? [...sums.values()] : undefined;
}

/**
 * Takes the archive's rows into a count. Gives their bundles if the rules allow them all, and the record is theirs.
 * @param {Poll} poll
 * @param {Report} report
 * @param {Count} count
 * @param {import("./roll.js").Change[]} changes
 */
export async function countRows(poll, report, count, changes) {
  const { turnout } = poll;
  const bundles = await provedBundles(poll, report);
  poll.rows = bundles.flatMap((bundle) => bundle.rows);
  const rows = BigInt(poll.rows.length);
  await report.attempt(() => requiring("ballot dropped")(rows === turnout.rows, `the record counts ${turnout.rows} rows, and ${rows} are here`));
  if (rows < turnout.rows) return undefined;
  const held = await recount(poll, report, bundles, count, changes);
  poll.count = count;
  if (rows > turnout.rows) return undefined;
  const agrees = await report.allHold([() => count.compareSeal(), () => compareTurnout(poll, count), () => compareAfterClose(poll, count), () => count.comparePlan()]);
  return held && agrees ? bundles : undefined;
}

/**
 * @param {Poll} poll
 * @param {Report} report
 */
export async function checkBallots(poll, report) {
  const { record, turnout } = poll;
  const { rows } = turnout;
  const job = await poll.job();
  await poll.request();
  /** @type {import("./roll.js").RollHistory} */
  const roll = await poll.roll();
  const count = new Count(poll, job, roll.size);
  const bundles = await countRows(poll, report, count, roll.changes);
  const sums = bundles && (await addUp(poll, report, bundles, count));
  if (!sums) return "";
  if (!record.closed) return `${rows} valid ballots, which were never decrypted`;
  const { digest } = readTotal(job, writeTotal(job, sealDigest(poll), sums));
  requiring("wrong total")(equal(digest, record.closed.totalDigest), "the committed total is not the sum of the ballots");
  return `${rows} ballots are valid, and the last of each of ${turnout.ballots} voters add up to the committed total`;
}
