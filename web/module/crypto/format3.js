// The layouts of version 3: "Passes" and "The ballot" in docs/cryptography-3-ballots.md.

import { concat, littleEndian, viewOf } from "../bytes.js";
import { Chain3 } from "./chain.js";

const credentialAt = 40;
const turnAt = 164;
const zeros = new Uint8Array(32);

/** @type {import("./ballot.js").Format} */
export const format3 = {
  version: 3,
  Chain: Chain3,
  termsSize: 28,
  credentialAt,
  headerSize: 231,

  /** A pass names only its roll. A poll's own roll has that poll's number. */
  readTerms(bytes) {
    const view = viewOf(bytes);
    const [roll, weight] = [0, 20].map((at) => Number(view.getBigUint64(at, true)));
    const [serial, generation, group] = [8, 12, 16].map((at) => view.getUint32(at, true));
    return { poll: roll, roll, serial, generation, group, weight };
  },

  writeTerms: ({ poll, roll = poll, serial, generation = 0, group, weight }) =>
    concat(littleEndian(roll, 8), ...[serial, generation, group].map((number) => littleEndian(number, 4)), littleEndian(weight, 8)),

  readHeader: (header) => ({
    ...format3.readTerms(header.subarray(credentialAt)),
    poll: Number(BigInt.asUintN(56, viewOf(header).getBigUint64(0, true))),
    turn: header[turnAt],
  }),

  writeHeader: ({ poll, jobDigest, credential, turn, changeKey = zeros, parentDigest = zeros, ciphertextSize }) =>
    concat(littleEndian(poll, 7), Uint8Array.of(3), jobDigest, credential, Uint8Array.of(turn), changeKey, parentDigest, littleEndian(ciphertextSize, 2)),
};

/** @param {Uint8Array} header */
export const changeKeyOf = (header) => header.subarray(turnAt + 1, turnAt + 1 + zeros.length);
