// The total and the shares of a poll of version 3.
import { equal, need } from "../../bytes.js";
import { pack, packedLength } from "../../crypto/field.js";
import { verifyShare } from "../../crypto/v3/committee.js";
import { readTotal } from "../../crypto/v3/total.js";
import { sha256 } from "../../vendor/noble.js";
import { memberFile } from "../poll.js";
import { blame, requiring } from "../report.js";
import { sealDigest } from "./seal.js";

/** @import { Message } from "../../log/types.js" */
/** @import { Poll } from "../poll.js" */

/**
 * Compares the committed total with the rest of the record, and gives it as checkShare takes it.
 * @param {Poll} poll
 * @param {import("../../crypto/v3/job.js").Job} job
 * @param {Uint8Array} bytes
 */
export function checkTotal(poll, job, bytes) {
  const { totalC0, totalC1Digest, totalHash } = poll.record.closed;
  const total = readTotal(job, bytes);
  need(equal(total.context, sealDigest(poll)), "it is not of this seal");
  need(equal(job.wide ? [] : pack(total.c0), totalC0) && equal(total.c1Digest, totalC1Digest), "the record misstates a part of it");
  need((totalHash.length === 0 && !job.wide) || equal(sha256(bytes), totalHash), "the record misstates its hash");
  return total;
}

/**
 * Gives a share's value and its proof. In a wide poll its file has both.
 * @param {Poll} poll
 * @param {Message<"Share">} share
 * @param {number} slots the length of C0
 * @returns {Promise<{value: Uint8Array, proof: Uint8Array}>}
 */
export async function readShare(poll, { member, value, proofHash }, slots) {
  const [job, blob] = await Promise.all([poll.job(), poll.blob(memberFile(member, "share-proof"), proofHash, "wrong share")]);
  if (!job.wide) return { value, proof: blob };
  requiring("wrong share")(value.length === 0, `member ${member}'s share has a value in the record of a wide poll`);
  return { value: blob.subarray(0, packedLength(slots)), proof: blob.subarray(packedLength(slots)) };
}

/**
 * @param {Poll} poll
 * @param {Message<"Share">} share
 * @param {Uint8Array} slice
 * @param {import("../../crypto/v3/total.js").Total} total
 */
export async function checkShare(poll, share, slice, total) {
  const { member } = share;
  const [job, { value, proof }] = await Promise.all([poll.job(), poll.share(share)]);
  blame("wrong share", `member ${member}'s share`, () => verifyShare(job, { keyDigest: poll.record.keyed.keyDigest, member, slice }, total, value, proof));
}
