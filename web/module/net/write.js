// Signs a write, and finds out what became of it. It is made, or refused for good, or not known yet.

import { concat, fromBase64, fromHex, toBase64, toHex, utf8 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { getPublicKey, isSignedBy, sign } from "../crypto/signature.js";
import { encode } from "../log/encode.js";
import { enums } from "../log/schema.js";
import { decode } from "../log/wire.js";
import { checked, isRetryable, Refusal } from "../refusal.js";
import { read } from "./read.js";

/** The ledger takes a write that expires within ten minutes. Half of that forgives a clock that is wrong either way. */
export const writeLifetimeMs = 5 * 60_000;
/** Leaves a write a minute to be made in, at the least. */
const mostClockErrorMs = writeLifetimeMs - 60_000;
const dateTimeoutMs = 5000;
const largestWrite = 64 << 10;

/**
 * Keeps a wrong clock from dating a write. One that expires too far ahead is not taken
 * now, and yet anybody who has seen it could have it made later.
 */
export async function checkClock({ gateways, link }, options) {
  try {
    await read(gateways, link, async (call) => needNear(Number((await call("GetStatus"))?.timeMs)), options);
  } catch (error) {
    if (error.reason !== "WrongClock") throw error;
    // All gateways may have ledger time from the same replica, so their own clocks have the last word.
    await Promise.any(gateways.map(async (gateway) => needNear(await dateAt(gateway)))).catch(() => Promise.reject(error));
  }
}

function needNear(timeMs) {
  const fast = Date.now() - timeMs;
  if (Number.isNaN(fast)) throw new Refusal("FalseAnswer", "it does not tell the time");
  if (Math.abs(fast) <= mostClockErrorMs) return;
  const error = `${Math.round(Math.abs(fast) / 60_000)} minutes ${fast > 0 ? "fast" : "slow"}`;
  throw new Refusal("WrongClock", `this device's clock is ${error}, so nothing was sent; set its time and time zone, and try again`);
}

async function dateAt(gateway) {
  const response = await fetch(`${gateway}/cast`, { method: "OPTIONS", credentials: "omit", signal: AbortSignal.timeout(dateTimeoutMs) });
  return Date.parse(response.headers.get("Date"));
}

/** Returns a SignedWrite, as the API's JSON has it. A registrar whose word it needs countersigns it. */
export function signWrite(secret, network, action, nonce, registrar = secret, expiresMs = Date.now() + writeLifetimeMs) {
  const fields = { network, nonce: toBase64(nonce), expiresMs, ...action };
  if (registrar !== secret) fields.countersignature = toBase64(sign(concat(utf8("quorumglass/v3/countersignature\n"), getPublicKey(secret), encode("Write", fields)), registrar));
  const write = encode("Write", fields);
  if (write.length > largestWrite) throw new Refusal("TooLarge", `the write has ${write.length} bytes; the limit is ${largestWrite}`);
  return { signer: toHex(getPublicKey(secret)), write: toBase64(write), signature: toBase64(sign(concat(utf8("quorumglass write v1\n"), write), secret)) };
}

export function openWrite(signed) {
  return decode("Write", fromBase64(signed.write));
}

/**
 * Sends a write until prove(call, outcome) returns something, having checked it against the log.
 * It throws a refusal that Q replicas have signed, or else Unavailable with the write and its expiry.
 */
export async function settleWrite({ evidence, gateways, link }, signed, prove, options) {
  const attempt = async (call) => {
    let outcome;
    try {
      const { savedAttachment: attachment, ...write } = signed;
      outcome = (await call("Submit", { write, attachment }))?.outcome;
    } catch (error) {
      const final = () => finalRefusal(evidence.eras.present, signed, error);
      // Its signatures do not name their era, which may be one that is not known yet.
      const refusal = final() ?? (!error.retryable && (await call("GetEras", {}).then(final, final)));
      if (refusal?.firstLeaf) refusal.madeBefore = await madeBefore(call, evidence, signed, refusal.firstLeaf);
      if (refusal) return { refusal };
      throw error.retryable ? error : new Refusal("FalseAnswer", `no replicas signed this refusal: ${error.message}`);
    }
    try {
      return { made: await prove(call, outcome) };
    } catch (error) {
      throw unproved(error);
    }
  };
  const { made, refusal } = await read(gateways, link, attempt, options).catch((cause) => Promise.reject(unsettled(signed, cause)));
  if (refusal) throw refusal;
  return made;
}

/** It was a read that was refused, perhaps by one replica, and not the write. @param {any} error */
const unproved = (error) => (error.retryable || error.reason === "FalseAnswer" ? error : new Refusal("Unavailable", error.message));

/**
 * Returns the poll that an earlier request of the same signer and nonce has made. The replicas do not sign which leaf has it.
 * @type {(call: import("./rolls.js").Call, evidence: any, signed: Record<string, string>, leaf: string) => Promise<number | undefined>}
 */
async function madeBefore(call, evidence, signed, leaf) {
  const { request, nonce } = openWrite(signed);
  if (!request) return undefined;
  const { proof } = await call("GetLeaves", { from: leaf, limit: 1 }).catch((error) => Promise.reject(unproved(error)));
  const [event] = checked(() => evidence.eras.events(proof));
  if (event?.requested?.requester !== signed.signer || event.signed?.[0].nonce !== nonce) throw new Refusal("FalseAnswer", "the log does not show the earlier request that it names");
  return Number(event.job);
}

function unsettled(signed, cause) {
  const expiresMs = Number(openWrite(signed).expiresMs);
  const detail = `it is not known yet whether this was done, and it may be until ${new Date(expiresMs).toISOString()} (${cause?.message ?? cause})`;
  return Object.assign(new Refusal("Unavailable", detail), { request: JSON.stringify(signed), expiresMs, cause });
}

/** Returns the refusal in a gateway's error, if Q replicas have signed it for this write. docs/formats.md has the format. */
function finalRefusal(era, signed, { encoded }) {
  try {
    const { reason, message = "", signatures = [], firstLeaf } = decode("Refusal", fromBase64(encoded));
    const number = enums.Reason.split(/\s+/).indexOf(reason) + 1;
    const writeId = sha256(concat(fromHex(signed.signer), fromBase64(signed.write)));
    const said = concat(utf8("quorumglass/v2/refusal\n"), fromHex(era.id), writeId, Uint8Array.of(0, 0, 0, number));
    const isFinal = number > 0 && !isRetryable(reason) && isSignedByQuorum(era, said, signatures);
    return isFinal ? Object.assign(new Refusal(reason, message), firstLeaf && { firstLeaf }) : undefined;
  } catch {
    return undefined; // what cannot be read is not signed
  }
}

/** Whether Q replicas or more have signed some bytes, by rising number. It throws if a signature cannot be read. */
export function isSignedByQuorum({ replicas, signers }, said, signatures) {
  const holds = ({ replica, signature }, i) =>
    replica > (signatures[i - 1]?.replica ?? 0) && isSignedBy(fromHex(replicas[replica - 1].key), said, fromBase64(signature));
  return signatures.length >= Math.max(signers, 1) && signatures.every(holds);
}
