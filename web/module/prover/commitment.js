// A Merkle tree over the columns of some polynomials' values.

import { concat, viewOf } from "../bytes.js";
import { sha256, tags } from "../crypto/chain.js";
import { toWords, vector, wipedLater } from "./field.js";
import { evaluate } from "./ntt.js";

const hashSize = 32;
const elementSize = 7;
const cacheLine = 64;

// Starting from a copy of a fresh hash is quicker than making one for each of 8,000 nodes.
const [fresh, reused] = [sha256.create(), sha256.create()];

function hashInto(level, index, message) {
  fresh._cloneInto(reused).update(message).digestInto(level.subarray(index * hashSize, (index + 1) * hashSize));
}

/** Writes each pair of words a stride after the last. */
function scatter(view, at, stride, words) {
  for (let i = 0; i < words.length; i += 2, at += stride) {
    view.setInt32(at, words[i], true);
    view.setInt32(at + 4, words[i + 1], true);
  }
}

/** Evaluates the rows a block of points at a time, which skips the transform's first layers. */
function leavesOf(rows, points) {
  const blockSize = 2 ** Math.ceil(Math.log2(rows[0].length));
  const [values, words] = [vector(blockSize), wipedLater(new Int32Array(2 * blockSize))];
  // An element is written as eight bytes, of which the next overwrites the last. Messages lie an odd
  // number of cache lines apart, so that a row's writes do not evict each other.
  const size = 1 + elementSize * rows.length;
  const stride = cacheLine * (Math.ceil((size + 1) / cacheLine) | 1);
  const bytes = wipedLater(new Uint8Array(blockSize * stride).fill(tags.leaf));
  const [view, messages] = [viewOf(bytes), Array.from({ length: blockSize }, (_, column) => bytes.subarray(column * stride, column * stride + size))];

  const leaves = new Uint8Array(points * hashSize);
  for (let block = 0; block < points / blockSize; block++) {
    rows.forEach((row, i) => {
      values.fill(0, row.length).set(row);
      scatter(view, 1 + elementSize * i, stride, toWords(words, evaluate(values, points / blockSize + block)));
    });
    messages.forEach((message, column) => hashInto(leaves, block * blockSize + column, message));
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
