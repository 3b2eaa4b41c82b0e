// The two kinds of signature. Both take their message in parts, as `join` does.
import { join } from "../bytes.js";
import { bls12_381, ed25519 } from "../vendor/noble.js";

/** Checks Ed25519 with the cofactor. A, R and S must be canonical, and A not of small order. */
export function signed(key, signature, ...message) {
  if (key.length !== 32 || signature.length !== 64) return false;
  return ed25519.verify(signature, join(message), key, { zip215: false });
}

/** Checks a BLS signature in G1, under a key in G2. Both must be compressed, and neither the identity. */
export function beaconSigned(key, signature, ...message) {
  if (key.length !== 96 || signature.length !== 48) return false;
  const scheme = bls12_381.shortSignatures;
  try {
    const keyPoint = bls12_381.G2.Point.fromBytes(key);
    const point = bls12_381.G1.Point.fromBytes(signature);
    // The draw hashes the signature's bytes, so a second encoding would be a second committee.
    const canonical = point.toBytes(true).every((byte, i) => byte === signature[i]);
    if (keyPoint.is0() || point.is0() || !canonical) return false;
    return scheme.verify(point, scheme.hash(join(message), "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"), keyPoint);
  } catch {
    return false; // The library throws for a point that is off the curve, or outside the subgroup.
  }
}
