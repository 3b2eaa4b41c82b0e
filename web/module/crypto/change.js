// What lets a voter, and nobody else, replace their ballot: "Changes" in docs/cryptography-3-ballots.md.

import { equal } from "../bytes.js";
import { Refusal } from "../refusal.js";
import { credentialOf, termsOf } from "./ballot.js";
import { Chain3 } from "./chain.js";
import { changeKeyOf } from "./format3.js";
import { jobDigest } from "./job.js";
import { openPass, readPass } from "./pass.js";
import { getPublicKey } from "./signature.js";

export function newChangeCode() {
  const letters = Array.from(crypto.getRandomValues(new Uint8Array(20)), (byte) => "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"[byte % 32]);
  return letters.join("").replace(/.{5}(?!$)/g, "$&-");
}

/**
 * Returns the secret that signs the change to one turn's ballot.
 * @type {(digestOfJob: Uint8Array, turn: number, secretOfPass: Uint8Array, code: string) => Uint8Array}
 */
export const changeSecret = (digestOfJob, turn, secretOfPass, code) =>
  new Chain3("change-key", digestOfJob).absorbNumbers(turn).absorb(secretOfPass, code.replaceAll("-", "").toUpperCase()).digest;

/**
 * Refuses a change that the boxes would, before the voter has answered anything.
 * @type {(job: {poll?: number, changes?: number}, pass: string, change: {code?: string, replaces?: Uint8Array}) => void}
 */
export function checkChange(job, pass, { code, replaces }) {
  if (code === undefined && !replaces) return;
  if (!code || !/^[A-Z2-7]{20}$/i.test(code.replaceAll("-", ""))) throw new Refusal("Malformed", "a change code is 20 letters and digits");
  if (!replaces) return;
  const [before, { credential, secret }, { changes = 0 }] = [termsOf(replaces), openPass(pass), job];
  if (before.poll !== job.poll || before.serial !== readPass(pass).serial) throw new Refusal("Malformed", "the ballot to replace is of another poll or voter");
  if (before.turn >= changes) throw new Refusal("NotAllowed", `poll ${job.poll} lets a vote be changed ${changes} times`);
  const key = getPublicKey(changeSecret(jobDigest(job), before.turn, secret, code));
  if (!equal(credential, credentialOf(replaces).credential) || !equal(key, changeKeyOf(replaces))) {
    throw new Refusal("NotAllowed", "the ballot to replace was not cast with this pass and this code");
  }
}
