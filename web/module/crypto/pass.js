// Passes. A pass is a credential with the voter's secret in place of the key that follows from it.

import { concat, fromBase64, toBase64, utf8 } from "../bytes.js";
import { Refusal } from "../refusal.js";
import { formats, keySize, signatureSize } from "./ballot.js";
import { hmac } from "./registrar.js";
import { getPublicKey, isSignedBy, signOften } from "./signature.js";

/** @typedef {import("./ballot.js").Format} Format */

/**
 * @param {Format} format
 * @param {Uint8Array} bytes
 */
const textOf = ({ version }, bytes) => `qg${version}${toBase64(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;

/** @param {string} text */
function decodePass(text) {
  if (!/^qg(2[\w-]{160}|3[\w-]{165}[AQgw])$/.test(text)) throw new Refusal("Malformed", 'a pass is 169 characters that begin with "qg3", or 163 with "qg2"');
  return { format: formats[Number(text[2])], bytes: fromBase64(text.slice(3).replaceAll("-", "+").replaceAll("_", "/")) };
}

/** @param {string} text */
export function readPass(text) {
  const { format, bytes } = decodePass(text);
  return format.readTerms(bytes);
}

/** @param {string} text */
export function openPass(text) {
  const { format, bytes: credential } = decodePass(text);
  const secret = credential.slice(format.termsSize, format.termsSize + keySize);
  credential.set(getPublicKey(secret), format.termsSize);
  return { format, credential, secret };
}

/**
 * Returns a pass that nobody has issued.
 * @param {Format} format
 */
export const blankPass = (format) => textOf(format, new Uint8Array(format.termsSize + keySize + signatureSize));

/**
 * @param {Format} format
 * @param {Uint8Array} networkId
 * @param {Uint8Array} termsAndKey
 */
const toBeSigned = ({ version }, networkId, termsAndKey) => concat(utf8(`quorumglass/v${version}/credential\n`), networkId, termsAndKey);

/**
 * @param {Uint8Array} registrar
 * @param {Uint8Array} networkId
 * @param {{format: Format, credential: Uint8Array}} holder
 */
export function isIssuedBy(registrar, networkId, { format, credential }) {
  return isSignedBy(registrar, toBeSigned(format, networkId, credential.subarray(0, -signatureSize)), credential.subarray(-signatureSize));
}

/**
 * Makes a key for a voter, and signs for it with the registrar's secret. It is the same each time, as in Go: a vote can be changed only with the very pass that cast it.
 * @param {Format} format
 * @param {Uint8Array} registrar
 * @param {Uint8Array} networkId
 * @param {import("./ballot.js").Voter} voter
 */
export function issuePass(format, registrar, networkId, voter) {
  const terms = format.writeTerms(voter);
  const secret = hmac(registrar, `quorumglass/v${format.version}/pass-seed\n`, networkId, terms);
  return textOf(format, concat(terms, secret, signOften(toBeSigned(format, networkId, concat(terms, getPublicKey(secret))), registrar)));
}
