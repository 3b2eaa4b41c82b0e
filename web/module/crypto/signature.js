// Ed25519, by the rule that every node follows: RFC 8032's equation with the
// cofactor, canonical encodings only, and no key of small order.

import { concat, fromHex } from "../bytes.js";
import { getPublicKey, hashes, sign, verify } from "../vendor/noble-ed25519/index.js";
import { sha512 } from "../vendor/noble-hashes/sha2.js";

hashes.sha512 = sha512;

export { getPublicKey, sign };

const pkcs8Prefix = "302e020100300506032b657004220420";
const nodeKeys = new WeakMap();

/** Gives what sign does, for a secret that signs a whole roll. Node's own Ed25519 is much quicker, once it has the key. A browser's cannot answer at once. */
export function signOften(message, secret) {
  const node = globalThis.process?.getBuiltinModule?.("node:crypto");
  if (!node) return sign(message, secret);
  if (!nodeKeys.has(secret)) nodeKeys.set(secret, node.createPrivateKey({ key: concat(fromHex(pkcs8Prefix), secret), format: "der", type: "pkcs8" }));
  return node.sign(null, message, nodeKeys.get(secret));
}

export function isSignedBy(key, message, signature) {
  return key.length === 32 && signature.length === 64 && verify(signature, message, key, { zip215: false });
}
