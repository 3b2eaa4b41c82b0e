// The chain, as in "Notation" of docs/cryptography.md.
import { join, littleEndian, utf8 } from "../bytes.js";
import { ctr, sha256 } from "../vendor/noble.js";
import { q } from "./field.js";

export class Chain {
  digest = new Uint8Array(32);

  constructor(label) {
    this.absorb(label);
  }

  /** Absorbs each field: bytes as they are, a string as UTF-8, and a number or a flag in 8 bytes. */
  absorb(...fields) {
    for (const field of fields) {
      this.digest = sha256.create().update(Uint8Array.of(2)).update(this.digest).update(fieldBytes(field)).digest();
    }
    return this;
  }

  draw() {
    this.digest = sha256(join([[3], this.digest]));
    return new Stream(this.digest);
  }
}

function fieldBytes(field) {
  if (field instanceof Uint8Array) return field;
  return typeof field === "string" ? utf8(field) : littleEndian(field);
}

/** Starts the chain whose label is quorumglass/v2/NAME. */
export const chain = (name, ...fields) => new Chain(`quorumglass/v2/${name}`).absorb(...fields);

/** Starts the chain whose label is quorumglass/v3/NAME. */
export const chain3 = (name, ...fields) => new Chain(`quorumglass/v3/${name}`).absorb(...fields);

const longestRead = 1 << 16;

class Stream {
  #key;
  #blocks = 0;
  #view = new DataView(new ArrayBuffer(0));
  #at = 0;

  constructor(key) {
    this.#key = key;
  }

  // Moves on by 8 bytes, and gives their place in #view. Most draws are short, so reads start small and double.
  #next() {
    if (this.#at === this.#view.byteLength) {
      const length = Math.min(2 * this.#view.byteLength + 64, longestRead);
      const counter = littleEndian(this.#blocks, 16).reverse();
      const bytes = ctr(this.#key, counter).encrypt(new Uint8Array(length));
      this.#view = new DataView(bytes.buffer, bytes.byteOffset, length);
      this.#blocks += length / 16;
      this.#at = 0;
    }
    this.#at += 8;
    return this.#at - 8;
  }

  /** Gives a value below a bound. Both are BigInts. */
  below(bound) {
    const bits = bound === 1n ? 0 : (bound - 1n).toString(2).length;
    for (;;) {
      const at = this.#next();
      const value = BigInt.asUintN(bits, this.#view.getBigUint64(at, true));
      if (value < bound) return value;
    }
  }

  elements(count) {
    const vector = new Float64Array(count);
    for (let i = 0; i < count; ) {
      const at = this.#next();
      vector[i] = this.#view.getUint32(at, true) + (this.#view.getUint32(at + 4, true) & 0x7ffff) * 2 ** 32;
      if (vector[i] < q) i++;
    }
    return vector;
  }
}
