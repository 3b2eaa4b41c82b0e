// A change of a roll is one write, and each open contest's size is another. So the sizes are worked out first, and are kept
// with the change until the ledger has them. This follows internal/net/client/election/sizes.go, and web/moduletest holds it to that.

import { toHex } from "../bytes.js";
import { getPublicKey } from "../crypto/signature.js";
import { each, openingOf } from "./election.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Writer } from "./writer.js" */
/** @typedef {{revision: number, voters: Record<number, number>, mayFall?: boolean}} Sizes has, by poll, how many voters some contests have at a revision
 * of their roll. Unless members have been moved out, a size that is too low only confirms the last, as zero always does. */
/** @typedef {{rollRevision: number, size: number}} Count */

/** How often a size is offered while other writers keep changing the roll. */
const mostTries = 8;

/** What a contest was last told. @type {(spec: {rollRevision?: string, electorate?: {size: number}}, counted?: {size?: number, rollRevision?: string}) => Count} */
export function lastCount(spec, counted = { size: spec.electorate?.size, rollRevision: spec.rollRevision }) {
  return { rollRevision: Number(counted.rollRevision ?? 0), size: Number(counted.size ?? 0) };
}

/**
 * Returns what to tell a contest, if anything, given the last that it was told, its roll's revision, and as far as its size may fall.
 * @type {(wanted: Count, last: Count, revision: number, least: number) => Count | undefined}
 */
export function owedCount(wanted, last, revision, least) {
  const present = Math.max(revision, wanted.rollRevision);
  // It is for a later change to say that a size still holds.
  if (last.rollRevision >= present || (present > wanted.rollRevision && wanted.size <= last.size)) return undefined;
  return { rollRevision: present, size: Math.max(wanted.size || last.size, least) };
}

/** A size never falls, so its write's nonce says how many have not been moved out: "Contests" in docs/formats-3.md. @param {number} voters */
function nonceOfVotersLeft(voters) {
  const nonce = crypto.getRandomValues(new Uint8Array(16));
  const { written } = new TextEncoder().encodeInto("leftwith", nonce);
  new DataView(nonce.buffer).setUint32(written, voters);
  return nonce;
}

/** It is free, and safe to repeat. @type {(writer: Writer, registrar: Uint8Array, sizes: Sizes, options?: Retrying) => Promise<unknown>} */
export function setSizes(writer, registrar, { revision, voters, mayFall }, options) {
  /** @type {(id: number, size: number, tries?: number) => Promise<void>} */
  const setSize = async (id, size, tries = mostTries) => {
    if ((await openingOf(writer, id, options)).stage !== "Voting") return;
    const accounts = await writer.readTwo(async (call) => {
      const { job } = await call("GetJob", { id });
      const { electorate, votersLeft, endedLinks = 0, revision: present = 0 } = job.roll ?? {};
      const whole = lastCount(job.requested.spec, electorate);
      const last = { ...whole, size: votersLeft || whole.size };
      const count = owedCount({ rollRevision: revision, size }, last, Number(present), mayFall ? Math.max(whole.size - endedLinks, 1) : last.size);
      return count && { rollRevision: count.rollRevision, size: Math.max(whole.size, count.size), left: count.size };
    }, options);
    const owed = accounts.find(Boolean);
    if (!owed) return;
    const { left, ...set } = owed;
    await writer.make({ setElectorate: { job: id, registrar: toHex(getPublicKey(registrar)), ...set } }, options, registrar, left < set.size ? nonceOfVotersLeft(left) : undefined)
      .catch((error) => (error.reason === "Stale" && tries > 1 ? setSize(id, size, tries - 1) : Promise.reject(error)));
  };
  // These say that it is set already, or a later change sets it, or the contest is not open.
  return each(Object.entries(voters), ([id, size]) => setSize(Number(id), size).catch((error) => ["Stale", "TooLate", "NotFound"].includes(error.reason) || Promise.reject(error)));
}
