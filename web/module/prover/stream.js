// Uniform values from an endless run of bytes, which is read eight at a time.
// Retries show in the time taken, but say nothing of the values that are kept.

import { concat, viewOf } from "../bytes.js";
import { sha256, tags } from "../crypto/chain.js";
import { keyStream } from "./aes.js";
import { q, reduce, vector, wipedLater } from "./field.js";

/** Returns the public stream that a chain draws next. */
export function drawFrom(chain) {
  return new Stream(16, keyStream(chain.drawKey()));
}

/** Returns the stream of a chain that has absorbed a secret. */
export function expand({ digest }) {
  const message = wipedLater(concat(Uint8Array.of(tags.expand), wipedLater(digest), new Uint8Array(8)));
  const counter = viewOf(message.subarray(-8));
  return new Stream(32, (block, number) => {
    counter.setUint32(0, number, true); // no proof takes 2^32 blocks
    const hash = sha256(message);
    block.set(hash);
    hash.fill(0);
  });
}

const tritsPerWord = 20;

class Stream {
  #write;
  #block;
  #view;
  #blocks = 0;
  #at;

  constructor(size, write) {
    this.#write = write;
    this.#block = wipedLater(new Uint8Array(size));
    this.#view = viewOf(this.#block);
    this.#at = size;
  }

  /** Returns where in the block the next word is. */
  #next() {
    if (this.#at === this.#block.length) {
      this.#write(this.#block, this.#blocks++);
      this.#at = 0;
    }
    this.#at += 8;
    return this.#at - 8;
  }

  /** Fills a vector with elements. */
  elements(target) {
    for (let i = 0; i < target.length; ) {
      const at = this.#next();
      target[i] = this.#view.getUint32(at, true) + (this.#view.getUint32(at + 4, true) & 0x7ffff) * 2 ** 32;
      if (target[i] >= q) continue;
      target[i] = reduce(target[i]);
      i++;
    }
    return target;
  }

  /** Fills a vector with -1, 0 and 1. */
  trits(target) {
    const rest = vector(2);
    for (let i = 0; i < target.length; ) {
      rest[0] = this.#view.getUint32(this.#next(), true);
      if (rest[0] >= 3 ** tritsPerWord) continue;
      for (const end = Math.min(i + tritsPerWord, target.length); i < end; i++) {
        rest[1] = Math.floor((rest[0] + 0.5) * (1 / 3));
        target[i] = rest[0] - 2.5 * rest[1] - 0.5 * rest[1] - 1; // the halves keep the engine in doubles
        rest[0] = rest[1];
      }
    }
    return target;
  }

  /** Returns some different values below a power of two, in increasing order. */
  distinct(count, bound) {
    const values = new Set();
    while (values.size < count) values.add(this.#view.getUint32(this.#next(), true) & (bound - 1));
    return [...values].sort((a, b) => a - b);
  }
}
