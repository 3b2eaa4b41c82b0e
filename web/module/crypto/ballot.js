// Reads and hashes a ballot of either version, which is all that is needed of one once it is made.

import { concat, viewOf } from "../bytes.js";
import { Refusal } from "../refusal.js";
import { sha256 } from "./chain.js";
import { format2 } from "./format2.js";
import { format3 } from "./format3.js";

/**
 * @typedef {import("../quorumglass.js").Voter} Voter
 * @typedef {Voter & {turn: number}} Turn
 * @typedef {{poll: number, jobDigest: Uint8Array, credential: Uint8Array, turn: number, changeKey?: Uint8Array, parentDigest?: Uint8Array, ciphertextSize: number}} Header
 *
 * @typedef {object} Format is all that the versions' passes and ballots differ in.
 * @property {number} version
 * @property {typeof import("./chain.js").Chain} Chain
 * @property {number} termsSize
 * @property {number} credentialAt
 * @property {number} headerSize
 * @property {(bytes: Uint8Array) => Voter} readTerms
 * @property {(voter: Voter) => Uint8Array} writeTerms
 * @property {(header: Uint8Array) => Turn} readHeader
 * @property {(header: Header) => Uint8Array} writeHeader
 */

/** @type {Record<number, Format>} */
export const formats = { 2: format2, 3: format3 };

export const keySize = 32;
export const signatureSize = 64;
/** That of a stub without its own parent. */
const parentSize = format3.headerSize + 64 + signatureSize;

/** @param {Uint8Array} ballot */
function formatOf(ballot) {
  const format = ballot[7] === format3.version ? format3 : format2;
  if (ballot.length < format.headerSize) throw new Refusal("Malformed", "this is too short to be a ballot");
  return format;
}

/**
 * Says whose a ballot claims to be.
 * @param {Uint8Array} ballot
 */
export const termsOf = (ballot) => formatOf(ballot).readHeader(ballot);

/** @param {Uint8Array} ballot */
export function credentialOf(ballot) {
  const format = formatOf(ballot);
  return { format, credential: ballot.subarray(format.credentialAt).subarray(0, format.termsSize + keySize + signatureSize) };
}

/**
 * Returns the header and the two digests that stand for a ballot, and its parent.
 * @param {Uint8Array} body is all of it but its signature
 */
function summarise(body) {
  const { Chain, headerSize } = formatOf(body);
  const proofAt = headerSize + viewOf(body).getUint16(headerSize - 2, true);
  const parentAt = body.length - (termsOf(body).turn > 0 ? parentSize : 0);
  const summary = [body.subarray(0, headerSize), new Chain("ciphertext", body.subarray(headerSize, proofAt)).digest, sha256(body.subarray(proofAt, parentAt))];
  return { Chain, summary, parent: body.subarray(parentAt) };
}

/** @param {Uint8Array} body is all of a ballot but its signature */
export function chainOfBody(body) {
  const { Chain, summary } = summarise(body);
  return new Chain("ballot", ...summary);
}

/** @param {Uint8Array} ballot */
export function digestOf(ballot) {
  return chainOfBody(ballot.subarray(0, -signatureSize)).absorb(sha256(ballot.subarray(-signatureSize))).digest;
}

/**
 * @param {Uint8Array} ballot
 * @param {{asParent?: boolean}} [options] A change's parent lacks its own.
 */
export function stubOf(ballot, { asParent } = {}) {
  const { summary, parent } = summarise(ballot.subarray(0, -signatureSize));
  return concat(...summary, ...(asParent ? [] : [parent]), ballot.subarray(-signatureSize));
}
