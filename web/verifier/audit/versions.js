// Where the audit of a poll depends on its version: docs/archives.md and audit/version-2.md.
import { ciphertextDigest } from "../crypto/ballot.js";
import * as committee2 from "../crypto/committee.js";
import * as job2 from "../crypto/job.js";
import * as committee3 from "../crypto/v3/committee.js";
import * as job3 from "../crypto/v3/job.js";
import * as total3 from "../crypto/v3/total.js";
import { checkBallots } from "./ballots.js";
import * as upgrade from "./carried.js";
import { checkShare, checkTotal } from "./committee.js";
import { checkCharge, checkFee, committeeWork, workWithBatches } from "./fee.js";
import { checkReceipt } from "./receipt.js";
import { checkNothingLater } from "./rules.js";
import { checkSeal, shutOut } from "./seal.js";
import * as ballots3 from "./v3/ballots.js";
import * as request3 from "./v3/request.js";
import { checkRoll } from "./v3/roll.js";
import * as rows3 from "./v3/rows.js";
import * as rules3 from "./v3/rules.js";
import * as seal3 from "./v3/seal.js";
import * as shares3 from "./v3/shares.js";

/** @import { Poll } from "./poll.js" */

const version2 = {
  admit: job2.admit,
  newJob: job2.newJob,
  checkRules: checkNothingLater,
  /** @param {Poll} poll */
  withheld: ({ turnout, spec }) => job2.withheldGroups(turnout.groups, spec.groupMinimum),
  checkSeal,
  shutOut,
  checkRoll: undefined,
  readOperatorKey: committee2.readOperatorKey,
  verifyDealing: committee2.verifyDealing,
  checkBallots,
  totalDigest: ciphertextDigest,
  checkTotal,
  checkShare,
  /** @param {{k: number}} job */
  decryptedSlots: ({ k }) => k,
  tally: job2.tally,
  paidWork: workWithBatches,
  checkFee,
  checkReceipt,
};

/** @type {Record<keyof typeof version2, Function>} */
const version3 = {
  admit: request3.admitRequest,
  newJob: job3.newJob,
  checkRules: rules3.checkRules,
  /** @param {Poll} poll */
  withheld: ({ record }) => record.sealed.withheld,
  checkSeal: seal3.checkSeal,
  shutOut: seal3.shutOut,
  checkRoll,
  readOperatorKey: committee3.readOperatorKey,
  verifyDealing: committee3.verifyDealing,
  checkBallots: ballots3.checkBallots,
  /** @type {(bytes: Uint8Array, job: job3.Job) => Uint8Array} */
  totalDigest: (bytes, job) => total3.readTotal(job, bytes).digest,
  checkTotal: shares3.checkTotal,
  checkShare: shares3.checkShare,
  decryptedSlots: total3.decryptedSlots,
  tally: total3.tally,
  paidWork: committeeWork,
  /** @param {Poll} poll */
  async checkFee(poll) {
    const shown = await checkFee(poll);
    await checkCharge(poll);
    return shown;
  },
  checkReceipt: rows3.checkReceipt,
};

/** "Carried polls" in audit/version-2.md. @type {Record<keyof typeof version2, Function | undefined>} */
const carried = {
  ...version2,
  /** @param {Poll} poll */
  checkRules(poll) {
    checkNothingLater(poll);
    rules3.checkEdition(poll);
  },
  checkSeal: seal3.checkSeal,
  shutOut: seal3.shutOut,
  checkBallots: upgrade.checkBallots,
  checkTotal: upgrade.checkTotal,
  paidWork: upgrade.paidWork,
  checkFee: version3.checkFee,
  checkReceipt: upgrade.checkReceipt,
};

/** @param {import("../log/types.js").Message<"Job">} record */
export const versionOf = (record) => (record.requested.spec.version ? version3 : record.carried ? carried : version2);
