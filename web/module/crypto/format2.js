// The layouts of version 2, which never change: "Wire formats" in audit/version-2.md.

import { concat, littleEndian, viewOf } from "../bytes.js";
import { Chain } from "./chain.js";

/** @type {import("./ballot.js").Format} */
export const format2 = {
  version: 2,
  Chain,
  termsSize: 24,
  credentialAt: 0,
  headerSize: 122,

  readTerms(bytes) {
    const view = viewOf(bytes);
    return { poll: Number(view.getBigUint64(0, true)), serial: view.getUint32(8, true), group: view.getUint32(12, true), weight: Number(view.getBigUint64(16, true)) };
  },

  writeTerms: ({ poll, serial, group, weight }) => concat(littleEndian(poll, 8), littleEndian(serial, 4), littleEndian(group, 4), littleEndian(weight, 8)),

  readHeader: (header) => ({ ...format2.readTerms(header), turn: 0 }),

  writeHeader: ({ credential, ciphertextSize }) => concat(credential, littleEndian(ciphertextSize, 2)),
};
