// The layout of passes and ballots, which is all that is needed of a ballot once it is made.

import { concat, fromBase64, littleEndian, toBase64, utf8, viewOf } from "../bytes.js";
import { Refusal } from "../refusal.js";
import { Chain, sha256 } from "./chain.js";
import { getPublicKey, isSignedBy, sign } from "./signature.js";

const termsSize = 24;
const signedSize = termsSize + 32;
export const credentialSize = signedSize + 64;
const headerSize = credentialSize + 2;
export const signatureSize = 64;

/** Reads the terms with which a pass, a credential and a ballot all begin. */
export function termsOf(bytes) {
  if (bytes.length < credentialSize) throw new Refusal("Malformed", "this is too short to be a ballot");
  const view = viewOf(bytes);
  const long = (at) => Number(view.getBigUint64(at, true));
  return { poll: long(0), serial: view.getUint32(8, true), group: view.getUint32(12, true), weight: long(16) };
}

/** A pass is a credential with the voter's secret in place of the key that follows from it. */
export function decodePass(text) {
  if (!/^qg2[\w-]{160}$/.test(text)) throw new Refusal("Malformed", 'a pass is 163 characters that begin with "qg2"');
  return fromBase64(text.slice(3).replaceAll("-", "+").replaceAll("_", "/"));
}

export function openPass(text) {
  const credential = decodePass(text);
  const secret = credential.slice(termsSize, signedSize);
  credential.set(getPublicKey(secret), termsSize);
  return { credential, secret };
}

function toBeSigned(networkId, termsAndKey) {
  return concat(utf8("quorumglass/v2/credential\n"), networkId, termsAndKey);
}

export function isIssuedBy(registrar, networkId, credential) {
  return isSignedBy(registrar, toBeSigned(networkId, credential.subarray(0, signedSize)), credential.subarray(signedSize));
}

/** Makes a key for a voter, and signs for it with the registrar's secret. */
export function issuePass(registrar, networkId, { poll, serial, group, weight }) {
  const terms = concat(littleEndian(poll, 8), littleEndian(serial, 4), littleEndian(group, 4), littleEndian(weight, 8));
  const secret = crypto.getRandomValues(new Uint8Array(32));
  const signature = sign(toBeSigned(networkId, concat(terms, getPublicKey(secret))), registrar);
  return `qg2${toBase64(concat(terms, secret, signature)).replaceAll("+", "-").replaceAll("/", "_")}`;
}

/** Returns a chain over all of a ballot but its signature. */
export function chainOfBody(body) {
  if (body.length < headerSize) throw new Refusal("Malformed", "this is too short to be a ballot");
  const end = headerSize + viewOf(body).getUint16(credentialSize, true);
  const ciphertext = new Chain("ciphertext", body.subarray(headerSize, end));
  return new Chain("ballot", body.subarray(0, headerSize), ciphertext.digest, sha256(body.subarray(end)));
}

export function digestOf(ballot) {
  return chainOfBody(ballot.subarray(0, -signatureSize)).absorb(sha256(ballot.subarray(-signatureSize))).digest;
}
