// What the log keeps of ballots from edition 3 on: "Rows" and "Turns" in docs/formats-3.md.

import { concat, fromBase64, fromHex } from "../bytes.js";
import { encode } from "./encode.js";
import { isUnder } from "./log.js";
import { decode } from "./wire.js";

/**
 * A message in the shape of the API's JSON.
 * @typedef {Record<string, any>} Message
 */

const pageVoters = 1024;

/**
 * @param {number | string | undefined} value
 * @param {number} size
 */
function bigEndian(value, size) {
  const number = BigInt(value ?? 0);
  if (BigInt.asUintN(8 * size, number) !== number) throw new Error(`${value} does not fit ${size} bytes`);
  return Uint8Array.from({ length: size }, (_, i) => Number(BigInt.asUintN(8, number >> BigInt(8 * (size - 1 - i)))));
}

/**
 * Checks that a proved event acknowledges a row.
 * @param {Message} event
 * @param {Message} proof
 */
export function checkRow({ index, bundled }, { row: { job, serial, generation, turn, cell, weight, digest }, leaf = 0, place, path }) {
  const bytes = concat(bigEndian(job, 8), bigEndian(serial, 4), bigEndian(generation, 4), bigEndian(turn, 1), bigEndian(cell, 4), bigEndian(weight, 8), fromHex(digest));
  if (BigInt(leaf) !== index || !bundled || !isUnder(fromBase64(bundled.root), bundled.rows, bytes, place, path)) throw new Error(`event ${index} does not have this row`);
}

/**
 * Does that, and returns the RowProof as the API would spell it.
 * @param {Message} event
 * @param {Message} proof
 * @returns {Message}
 */
export function provedRow(event, proof) {
  checkRow(event, proof);
  const { row: { job, serial, generation, turn, cell, weight, digest }, leaf = 0, place, path } = proof;
  return decode("RowProof", encode("RowProof", { row: { job, serial, generation, turn, cell, weight, digest }, leaf, place, path }));
}

/**
 * Whether a TurnProof shows that a poll was sealed without a voter's turn.
 * @param {Message} sealed
 * @param {Message} proof
 * @param {number} serial
 * @param {number} turn
 */
export function sealLacks({ turnsRoot }, { page = 0, next = 0, bits, place, pages = 0, path }, serial, turn) {
  const [taken, wanted] = [fromBase64(bits), (BigInt(turn) << 32n) + BigInt(Math.floor(serial / pageVoters))];
  const covers = BigInt(page) <= wanted && wanted < BigInt(next) && taken.length === pageVoters / 8;
  if (!covers || !isUnder(fromBase64(turnsRoot), pages, concat(bigEndian(page, 8), bigEndian(next, 8), taken), place, path)) return false;
  return wanted !== BigInt(page) || ((taken[(serial % pageVoters) >> 3] >> (serial & 7)) & 1) === 0;
}
