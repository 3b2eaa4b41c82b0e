// Fetches what the log names only by its hash.

import { equal, fromBase64 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { checked } from "../refusal.js";

/** @typedef {(method: string, request: object) => Promise<any>} Call one to a gateway */

/**
 * @param {Call} call
 * @param {string} hash in base64
 * @param {number | string} [job] the poll whose share it is, with which a gateway can go straight to the boxes
 * @returns {Promise<Uint8Array>}
 */
export async function blobFrom(call, hash, job) {
  const { blobs } = await call("GetBlobs", { hashes: [hash], job });
  return checked(() => {
    const blob = fromBase64(blobs[0]);
    if (!equal(sha256(blob), fromBase64(hash))) throw new Error("this is not the file that the log names");
    return blob;
  });
}
