// Reads and releases a locked result, as internal/net/client/organising/lock.go does.

import { equal, fromBase64, toBase64 } from "../bytes.js";
import { Chain, sha256 } from "../crypto/chain.js";
import { blobFrom } from "../net/blobs.js";
import { checkClock, settleWrite } from "../net/write.js";
import { checked, provedRefusal, Refusal } from "../refusal.js";
import { endedFrom, failureOf, readResult, releaseFrom } from "../result.js";
import { areProved } from "./dealing.js";
import { layoutOf, releaseOf } from "./lock.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Call, Evidence } from "../net/rolls.js" */
/** @import { Writer } from "./writer.js" */

/** @param {Evidence} evidence */
export const lockNetworkOf = (evidence) => ({ id: evidence.id, profile: evidence.genesis.profile });

/** @typedef {{record: any, request: import("./lock.js").Request, dealings: Uint8Array[], keys: Uint8Array[]}} Lock is all that it takes to open one, but for the key */

/** @type {(call: Call, evidence: Evidence, record: any) => Promise<Lock>} */
export async function lockFrom(call, evidence, record) {
  const response = await call("GetJob", { id: record.id, withProof: true, atLeast: "STAGE_DRAWING" });
  const { nonce, expiresMs } = checked(() => evidence.record(Number(record.id), response) && evidence.requestWrite(response));
  const filesOf = (/** @type {{hash: string}[]} */ named) => Promise.all(named.map(({ hash }) => blobFrom(call, hash)));
  const [dealings, keys] = await Promise.all([filesOf(record.keyed.dealings), filesOf(record.drawn.committee.map((/** @type {{key: object}} */ { key }) => key))]);
  return { record, request: { nonce: fromBase64(nonce), expiresMs }, dealings, keys };
}

/** Returns the release. It does not take the keepers' word for the dealings' proofs. @type {(evidence: Evidence, lock: Lock, secret: Uint8Array) => Promise<Uint8Array>} */
export async function openLock(evidence, { record, request, dealings, keys }, secret) {
  const [network, { requested: { spec }, drawn, keyed }] = [lockNetworkOf(evidence), record];
  const arePinned = keys.every((key, i) => equal(new Chain("operator-key", key).digest, fromBase64(drawn.committee[i].key.digest)));
  const dealt = dealings.map((bytes, i) => ({ member: keyed.dealings[i].member, bytes }));
  if (!arePinned || !(await areProved(checked(() => evidence.job(record)), layoutOf(network, spec), [...keys, fromBase64(spec.lockKey)], dealt))) {
    throw new Refusal("BadProof", `the dealings that the log names are not proved to be those of poll ${record.id}, so its lock was not opened`);
  }
  return releaseOf(network, secret, request, spec, dealings);
}

/** How long an organiser waits to hear whether a result has been released. */
const releasePatienceMs = 4000;

/**
 * Takes a GetRelease that gets no answer for one that shows none. Any replica can show a release, but to say that there
 * is none takes a ledger that can write. The organiser's key gives the same pad either way.
 * A refusal counts only once that time has passed since the first question, or one hitch would have a public result called locked.
 * @type {() => (call: Call) => Call}
 */
function impatience() {
  let endsMs = Infinity;
  return (call) => (method, ...rest) => {
    if (method !== "GetRelease") return call(method, ...rest);
    endsMs = Math.min(endsMs, performance.now() + releasePatienceMs);
    return new Promise((resolve, reject) => {
      const timer = setTimeout(resolve, releasePatienceMs, {});
      const refused = (/** @type {Refusal} */ error) => (error.reason === "Unavailable" && performance.now() >= endsMs ? resolve({}) : reject(error));
      call(method, ...rest).then(resolve, refused).finally(() => clearTimeout(timer));
    });
  };
}

/**
 * Returns a complete poll's release: the one that is logged, or else the one that its organiser's key gives. It sends nothing secret.
 * The proofs are checked once the read is over, so that their time is not taken for a gateway's.
 * @type {(writer: Writer, id: number, secret: Uint8Array, options?: Retrying) => Promise<{release?: Uint8Array, isPrivate: boolean}>}
 */
async function ownRelease(writer, id, secret, options) {
  const { evidence } = writer.network;
  const impatient = impatience();
  /** @type {{release?: Uint8Array, lock?: Lock}} */
  const { release, lock } = await writer.read(async (call) => {
    const record = await endedFrom(call, evidence, id);
    if (record.final.failure) throw failureOf(id, record);
    try {
      return { release: await releaseFrom(impatient(call), evidence, record) };
    } catch (error) {
      if (!(error instanceof Refusal && error.reason === "Locked")) throw error;
    }
    return { lock: await lockFrom(call, evidence, record) };
  }, options);
  return lock ? { release: await openLock(evidence, lock, secret), isPrivate: true } : { release, isPrivate: false };
}

/** Reads a result as its organiser. @type {(writer: Writer, id: number, secret: Uint8Array, options?: Retrying) => Promise<object>} */
export async function ownResult(writer, id, secret, options) {
  const resultWith = (/** @type {typeof releaseFrom} */ findRelease) => readResult((/** @type {any} */ ask) => writer.read(ask, options), writer.network.evidence, id, options?.signal, findRelease);
  const hasLock = provedRefusal("Locked", `poll ${id} has a lock`);
  try {
    return await resultWith(async (_call, _evidence, { requested }) => (requested.spec.lockKey ? Promise.reject(hasLock) : undefined));
  } catch (error) {
    if (error !== hasLock) throw error;
  }
  const { release, isPrivate } = await ownRelease(writer, id, secret, options);
  return { ...(await resultWith(async () => release)), ...(isPrivate && { locked: true }) };
}

/** @type {(writer: Writer, id: number, secret: Uint8Array, options?: Retrying) => Promise<void>} */
export async function release(writer, id, secret, options) {
  const { evidence } = writer.network;
  const own = await ownRelease(writer, id, secret, options);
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
