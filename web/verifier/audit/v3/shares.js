// The total and the shares of a poll of version 3.
import { equal, need } from "../../bytes.js";
import { pack } from "../../crypto/field.js";
import { verifyShare } from "../../crypto/v3/committee.js";
import { readTotal } from "../../crypto/v3/total.js";
import { sha256 } from "../../vendor/noble.js";
import { memberFile } from "../poll.js";
import { blame } from "../report.js";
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
  need(equal(pack(total.c0), totalC0) && equal(total.c1Digest, totalC1Digest), "the record misstates a part of it");
  need(totalHash.length === 0 || equal(sha256(bytes), totalHash), "the record misstates its hash");
  return total;
}

/**
 * @param {Poll} poll
 * @param {Message<"Share">} share
 * @param {Uint8Array} slice
 * @param {import("../../crypto/v3/total.js").Total} total
 */
export async function checkShare(poll, { member, value, proofHash }, slice, total) {
  const [job, proof] = await Promise.all([poll.job(), poll.blob(memberFile(member, "share-proof"), proofHash, "wrong share")]);
  blame("wrong share", `member ${member}'s share`, () => verifyShare(job, { keyDigest: poll.record.keyed.keyDigest, member, slice }, total, value, proof));
}
