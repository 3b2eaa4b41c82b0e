// A Merkle tree over the columns of some polynomials' values.

import { concat, viewOf } from "../bytes.js";
import { sha256, tags } from "../crypto/chain.js";
import { cut, toWords, vector, wipedLater } from "./field.js";
import { evaluate } from "./ntt.js";

const hashSize = 32;
const elementSize = 7;

// Starting from a copy of a fresh hash is quicker than making one for each of 8,000 nodes.
const [fresh, reused] = [sha256.create(), sha256.create()];

function hashInto(level, index, message) {
  fresh._cloneInto(reused).update(message).digestInto(level.subarray(index * hashSize, (index + 1) * hashSize));
}

/** Evaluates the rows a block of points at a time, which skips the transform's first layers. */
function leavesOf(rows, points) {
  const blockSize = 2 ** Math.ceil(Math.log2(rows[0].length));
  const all = vector(rows.length * blockSize);
  const values = cut(all, ...rows.map(() => blockSize));
  const words = wipedLater(new Int32Array(2 * all.length));
  // An element is written as eight bytes, of which the next overwrites the last.
  const spare = wipedLater(new Uint8Array(1 + elementSize * rows.length + 1));
  const [message, view] = [spare.subarray(0, -1), viewOf(spare)];
  message[0] = tags.leaf;

  const leaves = new Uint8Array(points * hashSize);
  for (let block = 0; block < points / blockSize; block++) {
    all.fill(0);
    rows.forEach((row, i) => {
      values[i].set(row);
      evaluate(values[i], points / blockSize + block);
    });
    toWords(words, all);
    for (let column = 0; column < blockSize; column++) {
      for (let at = 1, word = 2 * column; at < message.length; at += elementSize, word += 2 * blockSize) {
        view.setInt32(at, words[word], true);
        view.setInt32(at + 4, words[word + 1], true);
      }
      hashInto(leaves, block * blockSize + column, message);
    }
  }
  return leaves;
}

/** Returns every level of the tree, from the leaves to the root. The number of points is a power of two. */
export function commit(rows, points) {
  const levels = [leavesOf(rows, points)];
  const message = new Uint8Array(1 + 2 * hashSize).fill(tags.node);
  for (let width = points / 2; width >= 1; width /= 2) {
    const [children, parents] = [levels.at(-1), new Uint8Array(width * hashSize)];
    for (let i = 0; i < width; i++) {
      message.set(children.subarray(2 * i * hashSize, 2 * (i + 1) * hashSize), 1);
      hashInto(parents, i, message);
    }
    levels.push(parents);
  }
  return levels;
}

/** Returns the hashes that lead from some leaves to the root, and do not follow from them: bottom up, and left to right. */
export function pathOf(levels, columns) {
  const path = [];
  let known = new Set(columns);
  for (const level of levels.slice(0, -1)) {
    const siblings = [...known].map((index) => index ^ 1).filter((index) => !known.has(index));
    path.push(...siblings.map((index) => level.subarray(index * hashSize, (index + 1) * hashSize)));
    known = new Set([...known].map((index) => index >> 1));
  }
  return concat(...path);
}
