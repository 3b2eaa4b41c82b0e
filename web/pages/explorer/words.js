// What the explorer says of polls.

import { closesMsOf } from "../../module/records.js";

export function titleOf(id, title) {
  return title || `Poll ${id}`;
}

/** Tells a group from its namesake in another breakdown. */
export const groupLabel = (breakdown, group) => (breakdown ? `${breakdown}: ${group}` : group);

/** Whether it was cancelled, set aside or failed before its close. */
export const endedEarly = (job) => Boolean(job.final) && (!job.sealed || Number(job.final.timeMs) < closesMsOf(job));

export const isCancelled = (job) => job.final?.failure === "FAILURE_CANCELLED";

const failures = {
  RandomnessTimeout: "The public randomness for drawing its committee did not arrive in time.",
  NotEnoughOperators: "The network had too few operators to form its committee.",
  KeyGenTimeout: "Too few members of its committee helped to make the key in time.",
  CommitteeUnreachable: "The gateways could not reach enough of the committee to take ballots, so nothing was decrypted.",
  TooFewBallots: "Too few people voted to keep each vote secret, so nothing was decrypted.",
  DecryptionTimeout: "Too few members of its committee helped to decrypt the total in time.",
  Cancelled: "Its organiser cancelled it before anybody had voted.",
  LedgerReset: "The network lost part of its record and was reset, which ended every open poll. No vote in it counts, and no member is to blame.",
  LedgerUnavailable: "The network's ledger was down for too long. No member is to blame.",
};

export function explainFailure(name, { requested, sealed }) {
  if (name === "Cancelled" && requested.spec.maySetAside && sealed) return "Its chair set it aside, with too few votes for a result. None was decrypted, and nothing is decided.";
  if (name === "TooFewBallots" && requested.spec.paper) return "Too few people voted online to keep each vote secret, so nothing was decrypted. Paper ballots cannot decide it alone.";
  return failures[name] ?? `The reason given is ${name}.`;
}
