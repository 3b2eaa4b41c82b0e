// A poll's own key for passes, and the order of its voter numbers. docs/api.md specifies both.

import { concat, equal, toHex, utf8 } from "../bytes.js";
import { sha256 } from "./chain.js";

/**
 * HMAC-SHA-256.
 * @param {Uint8Array} secret of at most 64 bytes
 * @param {string} text
 * @param {Uint8Array[]} more follows the text
 * @returns {Uint8Array}
 */
export function hmac(secret, text, ...more) {
  const padded = (/** @type {number} */ pad) => Uint8Array.from({ length: 64 }, (_, i) => (secret[i] ?? 0) ^ pad);
  return sha256(concat(padded(0x5c), sha256(concat(padded(0x36), utf8(text), ...more))));
}

/**
 * Returns the seed of the registrar that an organiser's request has.
 * @param {Uint8Array} secret the organiser's
 * @param {Uint8Array} nonce the request's
 */
export const deriveRegistrar = (secret, nonce) => hmac(secret, `quorumglass/v2/request-registrar\n${toHex(nonce)}\n`);

/**
 * Says whether a request was made by this module or the Go client, whose callers know voters by their places in the roll.
 * @param {Uint8Array} secret the organiser's
 * @param {Uint8Array} nonce the request's
 */
export const goesByPlace = (secret, nonce) => equal(nonce, marked(secret, nonce, "by-place"));

/**
 * Returns a nonce of the same first half, with a mark that only the organiser can see.
 * @param {Uint8Array} secret the organiser's
 * @param {Uint8Array} nonce
 * @param {string} mark
 */
function marked(secret, nonce, mark) {
  const salt = nonce.subarray(0, 8);
  return concat(salt, hmac(secret, `quorumglass/v3/${mark}\n${toHex(salt)}\n`).subarray(0, 8));
}

/**
 * Returns the nonce for a request of this module.
 * @param {Uint8Array} secret the organiser's
 */
export const newNonce = (secret) => marked(secret, crypto.getRandomValues(new Uint8Array(8)), "by-place");

/**
 * Says whether a nonce is the command's or that of version 3.0's module, whose callers name shuffled numbers. Version 2 shuffled none.
 * @param {Uint8Array} secret the organiser's
 * @param {Uint8Array} nonce the request's
 */
export const goesByNumber = (secret, nonce) =>
  equal(nonce, marked(secret, nonce, "by-number")) || equal(nonce.subarray(0, 12), marked(secret, nonce, "first-roll").subarray(0, 12));

/**
 * Returns the voter number of each place in a roll.
 * @param {Uint8Array} registrar as deriveRegistrar gives it
 * @param {number} voters
 * @returns {number[]}
 */
export function shuffledNumbers(registrar, voters) {
  const lots = Array.from({ length: voters }, (_, serial) => toHex(sha256(concat(registrar, utf8(`order ${serial}`)))));
  return [...lots.keys()].sort((a, b) => (lots[a] < lots[b] ? -1 : 1));
}
