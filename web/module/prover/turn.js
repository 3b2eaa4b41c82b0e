// Which of a voter's ballots this is, who signs it, and who may change it: "Changes" in docs/cryptography-3-ballots.md.

import { digestOf, stubOf, termsOf } from "../crypto/ballot.js";
import { changeSecret } from "../crypto/change.js";
import { getPublicKey } from "../crypto/signature.js";
import { wipedLater } from "./field.js";

/**
 * A ballot that is made with no code is final.
 * @param {{job: {changes?: number}, code?: string, replaces?: Uint8Array}} order
 * @param {Uint8Array} jobDigest
 * @param {Uint8Array} secret the pass's
 */
export function turnOf({ job: { changes = 0 }, code = "", replaces }, jobDigest, secret) {
  /** @param {number} turn */
  const secretOf = (turn) => wipedLater(changeSecret(jobDigest, turn, secret, code));
  const turn = replaces ? termsOf(replaces).turn + 1 : 0;
  const changeKey = code && turn < changes ? getPublicKey(secretOf(turn)) : undefined;
  if (!replaces) return { turn, changeKey, parent: new Uint8Array(), signer: secret };
  return { turn, changeKey, parentDigest: digestOf(replaces), parent: stubOf(replaces, { asParent: true }), signer: secretOf(turn - 1) };
}
