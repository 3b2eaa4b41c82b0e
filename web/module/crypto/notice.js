// A notice gets a change its ticket before the ballot that it replaces has come: "With no ledger" in docs/casting.md.
// It is the stub of a first ballot with the change's ciphertext, and a hash that no proof has.

import { concat, utf8 } from "../bytes.js";
import { stubOf } from "./ballot.js";
import { Chain3 } from "./chain.js";
import { format3 } from "./format3.js";
import { openPass } from "./pass.js";
import { sign } from "./signature.js";

const hashSize = 32;

/**
 * Returns the notice of a first ballot's ciphertext, and its withdrawal.
 * @param {Uint8Array} ballot
 * @param {string} pass
 */
export function noticeOf(ballot, pass) {
  const [stub, { headerSize }] = [stubOf(ballot), format3];
  const signed = (/** @type {number} */ firstByte) => {
    const summary = [stub.subarray(0, headerSize), stub.subarray(headerSize, headerSize + hashSize), new Uint8Array(hashSize).fill(firstByte, 0, 1)];
    return concat(...summary, sign(concat(utf8("quorumglass/v3/ballot-signature\n"), new Chain3("ballot", ...summary).digest), openPass(pass).secret));
  };
  return { stub: signed(0), withdrawal: signed(1) };
}
