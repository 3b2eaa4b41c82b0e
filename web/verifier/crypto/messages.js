// What the two proof engines share: reading a proof's messages into its chain, and opening its Merkle tree.
import { equal, join, need, Reader } from "../bytes.js";
import { sha256 } from "../vendor/noble.js";
import { packedLength, unpack } from "./field.js";

export class Messages {
  #reader;
  #chain;

  constructor(proof, chain) {
    this.#reader = new Reader(proof);
    this.#chain = chain;
  }

  /** Takes bytes that the prover sent, and so absorbs them. */
  sentBytes(length) {
    const bytes = this.#reader.take(length);
    this.#chain.absorb(bytes);
    return bytes;
  }

  sent(count) {
    return unpack(this.sentBytes(packedLength(count)), count);
  }

  /** Takes bytes that were only appended. */
  appendedBytes(length) {
    return this.#reader.take(length);
  }

  appended(count) {
    return unpack(this.appendedBytes(packedLength(count)), count);
  }

  draw(count) {
    return this.#chain.draw().elements(count);
  }

  /** Checks the nonce, and draws the numbers of the columns to open, in rising order. */
  queries({ S, T, G }) {
    this.sentBytes(4);
    const [first, second] = this.#chain.digest;
    need(((first << 8) | second) >> (16 - G) === 0, "the proof's nonce does not hold");
    const stream = this.#chain.draw();
    const columns = new Set();
    while (columns.size < T) columns.add(Number(stream.below(BigInt(S))));
    return [...columns].sort((a, b) => a - b);
  }

  /** Reads the siblings, which end the proof, and checks that they lead from the opened leaves to the root. */
  open(root, width, columns, leaves) {
    let known = new Map(columns.map((column, i) => [column, leaves[i]]));
    for (let nodes = width; nodes > 1; nodes = Math.ceil(nodes / 2)) {
      const node = (i) => known.get(i) ?? (i < nodes ? this.#reader.take(32) : new Uint8Array(32));
      const parents = new Set([...known.keys()].map((i) => i >> 1));
      known = new Map([...parents].map((i) => [i, sha256(join([[1], node(2 * i), node(2 * i + 1)]))]));
    }
    need(equal(known.get(0), root), "the proof does not hold");
    need(this.#reader.left === 0, "the proof has bytes left over");
  }
}

/** Hashes a column, at 7 little-endian bytes an element, after its salt if it has one. */
export function columnLeaf(column, salt = []) {
  const bytes = new Uint8Array(7 * column.length);
  column.forEach((element, i) => {
    for (let j = 0, left = element; j < 7; j++, left = Math.floor(left / 256)) bytes[7 * i + j] = left % 256;
  });
  return sha256(join([[0], salt, bytes]));
}
