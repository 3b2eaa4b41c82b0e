// "A locked result" in docs/formats-3.md.
import { equal, need } from "../../bytes.js";
import { pack, unpack } from "../../crypto/field.js";
import { verifyRelease } from "../../crypto/v3/lock.js";
import { eventsOfKind } from "../record.js";
import { blame, requiring } from "../report.js";

/** @import { Poll } from "../poll.js" */

/** @type {(poll: Poll, job: import("../../crypto/v3/job.js").Job) => Float64Array} */
export const lockKeyOf = ({ spec, version }, job) => blame("wrong key", "the lock key", () => version.readOperatorKey(job, spec.lockKey));

/**
 * Checks a complete poll's release, if it has one, and keeps the pad.
 * @param {Poll} poll
 * @param {(seats: number[]) => Promise<Uint8Array[]>} slicesOf
 */
export async function checkLock(poll, slicesOf) {
  requiring("wrong result")(poll.record.final.counts.length === 0, "the poll has a lock, and yet its record has counts");
  const proof = await poll.source.unlocked();
  poll.isLocked = !proof;
  if (!proof) return "locked: no release was found, so only the organiser can read the result";
  const [{ unlocked }] = blame("not in the log", "the release's proof", () => {
    const events = eventsOfKind(poll, "unlocked", proof);
    need(events.length === 1, "it must have one leaf");
    return events;
  });
  const job = await poll.job();
  const release = await poll.blob("release", unlocked.releaseHash, "wrong result"); // which may be spoilt though a dealing is missing
  const [slice] = await slicesOf([job.seats]);
  const key = lockKeyOf(poll, job);
  poll.pad = blame("wrong result", "the release", () => {
    const pad = verifyRelease(job, key, unpack(slice, job.slice.length), release.subarray(0, job.N));
    need(equal(pack(pad), release.subarray(job.N)), "it comes with another pad than it gives");
    return pad;
  });
  return "the release is in the log, and is the one that opens the lock";
}
