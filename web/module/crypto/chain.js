// The hash chain of docs/cryptography.md, from which every digest and challenge comes.

import { littleEndian, utf8 } from "../bytes.js";
import { sha256 } from "../vendor/noble-hashes/sha2.js";

export { sha256 };

/** The first byte of a hash says what it is for. */
export const tags = { leaf: 0, node: 1, absorb: 2, draw: 3, expand: 4 };

export function taggedHash(tag, ...parts) {
  const hash = sha256.create().update(Uint8Array.of(tag));
  for (const part of parts) hash.update(part);
  return hash.digest();
}

export class Chain {
  static version = 2;

  /** The state. It is replaced at each step, and never changed in place. */
  digest = new Uint8Array(32);

  constructor(label, ...fields) {
    this.absorb(`quorumglass/v${new.target.version}/${label}`, ...fields);
  }

  /** Adds bytes or texts, each as a field of its own. */
  absorb(...fields) {
    for (const field of fields) this.digest = taggedHash(tags.absorb, this.digest, typeof field === "string" ? utf8(field) : field);
    return this;
  }

  /** Adds numbers or flags. One that the API left out is zero. */
  absorbNumbers(...numbers) {
    return this.absorb(...numbers.map((number) => littleEndian(number ?? 0, 8)));
  }

  /** Moves on, and returns the key of the stream that is drawn. */
  drawKey() {
    this.digest = taggedHash(tags.draw, this.digest);
    return this.digest;
  }
}

export class Chain3 extends Chain {
  static version = 3;
}
