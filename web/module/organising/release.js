// Reads and releases a locked result, as internal/net/client/organising/lock.go does.

import { fromBase64, toBase64 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { blobFrom } from "../net/blobs.js";
import { checkClock, settleWrite } from "../net/write.js";
import { checked, Refusal } from "../refusal.js";
import { endedFrom, failureOf, releaseFrom } from "../result.js";
import { releaseOf } from "./lock.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Call, Evidence } from "../net/rolls.js" */
/** @import { Writer } from "./writer.js" */

/** @param {Evidence} evidence */
export const lockNetworkOf = (evidence) => ({ id: evidence.id, profile: evidence.genesis.profile });

/**
 * Returns a complete poll's release: the one that is logged, or else the one that its organiser's key gives. It sends nothing secret.
 * @type {(call: Call, evidence: Evidence, record: any, secret: Uint8Array) => Promise<{release?: Uint8Array, isPrivate: boolean}>}
 */
export async function ownReleaseFrom(call, evidence, record, secret) {
  try {
    return { release: await releaseFrom(call, evidence, record), isPrivate: false };
  } catch (error) {
    if (!(error instanceof Refusal && error.reason === "Locked")) throw error;
  }
  const response = await call("GetJob", { id: record.id, withProof: true, atLeast: "STAGE_DRAWING" });
  const { nonce, expiresMs } = checked(() => evidence.record(Number(record.id), response) && evidence.requestWrite(response));
  const dealings = await Promise.all(record.keyed.dealings.map((/** @type {{hash: string}} */ { hash }) => blobFrom(call, hash)));
  return { release: releaseOf(lockNetworkOf(evidence), secret, { nonce: fromBase64(nonce), expiresMs }, record.requested.spec, dealings), isPrivate: true };
}

/** @type {(writer: Writer, id: number, secret: Uint8Array, options?: Retrying) => Promise<void>} */
export async function release(writer, id, secret, options) {
  const { evidence } = writer.network;
  const own = await writer.read(async (call) => {
    const record = await endedFrom(call, evidence, id);
    if (record.final.failure) throw failureOf(id, record);
    return ownReleaseFrom(call, evidence, record, secret);
  }, options);
  if (!own.release) throw new Refusal("NotAllowed", `poll ${id} has no lock`);
  if (!own.isPrivate) return;
  await checkClock(writer.network, options);
  const signed = { ...writer.sign({ unlock: { job: id, releaseHash: toBase64(sha256(own.release)) } }), savedAttachment: toBase64(own.release) };
  await settleWrite(writer.network, signed, async (/** @type {Call} */ call) => {
    const response = await call("GetRelease", { job: id });
    if (!response.proof) throw new Refusal("Unavailable", "it does not yet prove the release");
    return checked(() => evidence.releaseHash(id, response));
  }, options);
}
