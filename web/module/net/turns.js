// Finds a voter's last ballot, in a poll that lets votes be changed.

import { fromBase64, toHex } from "../bytes.js";
import { digestOf } from "../crypto/ballot.js";
import { checked, Refusal } from "../refusal.js";

/** @import { Receipt } from "../quorumglass.js" */
/** @import { Call, Evidence } from "./rolls.js" */

/**
 * Until the seal, a gateway could show an earlier turn as the last.
 * @type {(call: Call, evidence: Evidence, first: Receipt, changes: number) => Promise<Receipt>}
 */
export async function lastReceiptFrom(call, evidence, first, changes) {
  const { poll, serial } = first;
  const fates = await call("GetFates", { job: poll, serials: [serial] }).catch((error) => (error.reason === "Gone" ? undefined : Promise.reject(error)));
  if (!fates) return lastKeptFrom(call, evidence, first, changes);
  const turn = fates.rows?.[0].row.turn ?? 0;
  const given = turn > 0 && (await call("GetReceipt", { job: poll, serial, turn }));
  return checked(() => {
    const last = given ? evidence.receiptOf({ poll, serial, turn }, given.receipt) : first;
    const next = given ? turn + 1 : 1;
    return { ...last, isFinal: next > changes || evidence.endsWithout({ poll, serial, turn: next }, fates) };
  });
}

/**
 * After the retention only receipts are left. That a later turn has none is then unproved.
 * @type {typeof lastReceiptFrom}
 */
async function lastKeptFrom(call, evidence, first, changes) {
  const { poll, serial } = first;
  for (let turn = changes; turn > 0; turn--) {
    const given = await call("GetReceipt", { job: poll, serial, turn }).catch((error) => (error.reason === "NotFound" ? undefined : Promise.reject(error)));
    if (given) return { ...checked(() => evidence.receiptOf({ poll, serial, turn }, given.receipt)), isFinal: turn === changes };
  }
  return { ...first, isFinal: false };
}

/**
 * Returns the sealed ballot of a checked receipt, from the poll's boxes.
 * @type {(call: Call, receipt: Receipt) => Promise<string>}
 */
export async function ballotFrom(call, { poll, fingerprint, file }) {
  const { ballots: [sealed] } = await call("GetBallots", { job: poll, rows: [JSON.parse(file).row.row] });
  if (checked(() => toHex(digestOf(fromBase64(sealed)))) !== fingerprint) throw new Refusal("FalseAnswer", "this is not the receipt's ballot");
  return sealed;
}
