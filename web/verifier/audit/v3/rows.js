// "Rows" in docs/formats-3.md: the proofs of an archive's rows, and of a receipt's.
import { bigEndian, equal, join, need } from "../../bytes.js";
import { included } from "../../log/log.js";
import { parse, same } from "../../log/protobuf.js";
import { readReceipt } from "../receipt.js";
import { onlyEvent } from "../record.js";
import { blame, Finding, requiring, Unavailable } from "../report.js";

/** @import { Leaf, Message } from "../../log/types.js" */
/** @import { Poll } from "../poll.js" */
/** @typedef {Message<"Row">} Row */
/** @typedef {ReturnType<import("../../sources/archive.js").Archive["bundleFolders"]>[number]} Folder */
/** @typedef {Leaf & {rows: Row[], folder: Folder}} Bundle a leaf, with this poll's rows under it */

/** @param {Row} row */
export const rowBytes = ({ job, serial, generation, turn, cell, weight, digest }) =>
  join([bigEndian(job), bigEndian(serial, 4), bigEndian(generation, 4), [turn], bigEndian(cell, 4), bigEndian(weight), digest]);

/** @param {Row} row */
export const ballotFile = ({ serial, turn }) => `${serial}-${turn}.ballot`;

/** @type {(poll: Poll, leaf: Leaf, proof: Message<"RowProof">) => Row} */
function provedRow({ record }, { index, bundled }, { row, leaf, place, path }) {
  need(row?.job === record.id && row.turn <= 255 && row.digest.length === 32, "a row is malformed, or of another poll");
  need(leaf === index && included({ index: BigInt(place), data: rowBytes(row), path }, BigInt(bundled.rows), bundled.root), "a row is not under its leaf");
  return row;
}

/** @type {(poll: Poll, folder: Folder) => Promise<Bundle>} */
async function provedBundle(poll, folder) {
  const file = folder.names.has("rows.json") ? await folder.read("rows.json") : undefined;
  return blame("ballot added", `bundle ${JSON.stringify(folder.name)} was never acknowledged`, () => {
    need(file, "there is no rows.json");
    const { rows, proof, next } = /** @type {Message<"ListRowsResponse">} */ (parse("ListRowsResponse", file, true));
    const leaf = onlyEvent(poll, "bundled", proof);
    need(String(leaf.index) === folder.name, "its proof is of another leaf");
    need(!next && rows.length > 0 && rows.every(({ place }, i) => place > (rows[i - 1]?.place ?? -1)), "its list of rows is malformed");
    return { ...leaf, folder, rows: rows.map((row) => provedRow(poll, leaf, row)) };
  });
}

/**
 * Gives those of the archive's bundles that the log has, in its order.
 * @param {Poll} poll
 * @param {import("../report.js").Report} report
 */
export async function provedBundles(poll, report) {
  /** @type {Bundle[]} */
  const bundles = [];
  for (const folder of poll.source.bundleFolders()) {
    await report.attempt(async () => {
      const bundle = await provedBundle(poll, folder);
      bundles.push(bundle);
      const named = new Set(bundle.rows.map(ballotFile));
      const stray = [...folder.names].find((name) => name !== "rows.json" && !named.has(name.replace(/\.unavailable$/, "")));
      requiring("ballot added")(stray === undefined, `${JSON.stringify(stray)} is in bundle ${bundle.index}, whose rows do not name it`);
    });
  }
  return bundles.sort(inLogOrder);
}

/** @type {(a: {index: bigint}, b: {index: bigint}) => number} */
export const inLogOrder = (a, b) => Number(a.index - b.index);

/** @type {(poll: Poll, receipt: Message<"Receipt">) => {row: Row, checkpoint: string}} */
function receiptedRow(poll, receipt) {
  need(receipt.row, "the receipt has no row");
  const row = provedRow(poll, onlyEvent(poll, "bundled", receipt.proof), receipt.row);
  need(row.serial === receipt.serial && equal(row.digest, receipt.ballotDigest), "the receipt's row is of another ballot");
  return { row, checkpoint: receipt.proof.checkpoint };
}

/**
 * @param {Poll} poll
 * @param {Uint8Array} file
 */
export async function checkReceipt(poll, file) {
  const { row, checkpoint } = readReceipt(poll, file, receiptedRow);
  const turns = poll.rows?.filter(({ serial }) => serial === row.serial) ?? [];
  if (turns.some((taken) => same("Row", taken, row))) {
    return `the ballot of voter number ${row.serial} ${turns.some(({ turn }) => turn > row.turn) ? "was taken, and later changed" : "is among those that were counted"}`;
  }
  if (poll.record.keyed && !poll.rows) throw new Unavailable("the rows were not read");
  requiring("receipt not counted")(!poll.record.keyed || poll.count?.hasLoggedRows, `the archive lacks the row of voter number ${row.serial}'s receipt`);
  /** @type {number[][]} */
  const [theirs, ours] = [checkpoint, (await poll.proved()).checkpoint].map((text) => poll.log.signersOf(text));
  const both = theirs.filter((replica) => ours.includes(replica)).join(", ");
  throw new Finding("receipt not counted", `the receipt of voter number ${row.serial} is of a ballot that this history lacks; replicas ${both} signed both`);
}
