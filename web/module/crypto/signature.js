// Ed25519, by the rule that every node follows: RFC 8032's equation with the
// cofactor, canonical encodings only, and no key of small order.

import { getPublicKey, hashes, sign, verify } from "../vendor/noble-ed25519/index.js";
import { sha512 } from "../vendor/noble-hashes/sha2.js";

hashes.sha512 = sha512;

export { getPublicKey, sign };

export function isSignedBy(key, message, signature) {
  return key.length === 32 && signature.length === 64 && verify(signature, message, key, { zip215: false });
}
