// The signed log: "Checkpoints" in docs/formats.md, and RFC 6962's proofs.
import { base64, equal, fromBase64, fromLittleEndian, hex, Invalid, join, need, utf8 } from "../bytes.js";
import { signed } from "../crypto/signature.js";
import { sha256 } from "../vendor/noble.js";
import { Eras } from "./eras.js";
import { decode } from "./protobuf.js";

/** Forked says that two checkpoints, each with Q signatures, cannot be of one log. */
export class Forked extends Invalid {}

const parent = (left, right) => sha256(join([[1], left, right]));

const leafHash = (data) => sha256(join([[0], data]));

/** Says whether a path leads from a leaf to the root of a tree. The index and the size are BigInts. */
export const included = ({ index, data, path }, size, root) => index < size && equal(climb(index, size - 1n, leafHash(data), path).whole, root);

/** Gives the root of the tree of one leaf or more. */
export function treeRoot(leaves) {
  if (leaves.length === 1) return leafHash(leaves[0]);
  const left = 2 ** (31 - Math.clz32(leaves.length - 1));
  return parent(treeRoot(leaves.slice(0, left)), treeRoot(leaves.slice(left)));
}

export class Log {
  #pinned;
  #heads = new Map(); // by a checkpoint's text
  #roots = new Map(); // by size

  /** Unless it is given an era, it is in the present one of `eras`. */
  constructor(network, eras = new Eras(network), era = undefined) {
    this.eras = eras;
    this.#pinned = era;
  }

  /** @returns {import("./eras.js").Era} */
  get era() {
    return this.#pinned ?? this.eras.present;
  }

  /** Gives the log of the era that a checkpoint names, or this one if that is not known. */
  inEraOf(checkpoint) {
    const era = this.eras.of(checkpoint) ?? this.era;
    return era === this.#pinned ? this : new Log(undefined, this.eras, era);
  }

  /**
   * Gives the eras of the log up to a leaf, with the one in force there first.
   * @type {(index: bigint) => import("./eras.js").Era[]}
   */
  erasAt(index) {
    return this.eras.lineOf(this.era).filter(({ from }) => from <= index);
  }

  /** Verifies a checkpoint, and gives its {size, root}, and the numbers of its `signers`. */
  head(checkpoint) {
    if (!this.#heads.has(checkpoint)) {
      const head = verifyCheckpoint(this.era, checkpoint);
      this.#agree(head);
      this.#heads.set(checkpoint, head);
    }
    return this.#heads.get(checkpoint);
  }

  /** Gives the numbers in this log's era of the replicas that signed a checkpoint of any known era. */
  signersOf(checkpoint) {
    const then = this.inEraOf(checkpoint);
    const numberOf = (number) => this.era.replicas.findIndex((key) => equal(key, then.era.replicas[number - 1])) + 1;
    return then.head(checkpoint).signers.map(numberOf).filter(Boolean);
  }

  #agree({ size, root }) {
    if (!equal(this.#roots.get(size) ?? root, root)) throw new Forked(`the replicas signed two logs of ${size} leaves`);
    this.#roots.set(size, root);
  }

  /** Verifies a LogProof. Gives its events, each with its `index` in the log. */
  events({ checkpoint, leaves }) {
    const { size, root } = this.head(checkpoint);
    return leaves.map(({ index, data, path }) => {
      need(index < size, "a leaf is beyond the checkpoint");
      need(included({ index, data, path }, size, root), `leaf ${index} is not in the signed log`);
      return { ...decode("Event", data), index };
    });
  }

  /** Verifies that a GetCheckpointResponse extends the log of an earlier checkpoint. */
  extend(earlierCheckpoint, { checkpoint, consistency, sinceRoot }) {
    const earlier = this.head(earlierCheckpoint);
    const later = this.head(checkpoint);
    need(earlier.size > 0n && later.size >= earlier.size, "the later checkpoint is of a shorter log");
    if (later.size === earlier.size) return need(consistency.length === 0, "the proof of consistency is too long");
    let [index, last] = [earlier.size - 1n, later.size - 1n];
    while (index % 2n === 1n) [index, last] = [index >> 1n, last >> 1n];
    const root = [earlier.root, sinceRoot].filter(({ length }) => length > 0).find((root) => {
      const [start, ...path] = index === 0n ? [root, ...consistency] : consistency;
      need(start?.length === 32, "the proof of consistency is cut short");
      const reached = climb(index, last, start, path);
      return equal(reached.prefix, root) && equal(reached.whole, later.root);
    });
    need(root, "the later checkpoint does not extend the log");
    this.#agree({ size: earlier.size, root });
  }
}

// Follows a path up from a node, where `last` is the index of the last node at its level. Gives the root
// of the whole tree, and that of the prefix which ends with the node. This is sections 2.1.3.2 and 2.1.4.2 of RFC 9162.
function climb(index, last, node, path) {
  let [prefix, whole] = [node, node];
  for (const sibling of path) {
    need(last > 0n && sibling.length === 32, "a path in the log is too long");
    while (index === last && index % 2n === 0n) [index, last] = [index >> 1n, last >> 1n];
    if (index % 2n === 1n) [prefix, whole] = [parent(sibling, prefix), parent(sibling, whole)];
    else whole = parent(whole, sibling);
    [index, last] = [index >> 1n, last >> 1n];
  }
  need(last === 0n, "a path in the log is too short");
  return { prefix, whole };
}

const mostSignatures = 100;

// Even an outside witness's, which is not verified, must be that of a signed note.
function isSignatureLine([, name, encoded]) {
  const isBase64 = /^[A-Za-z0-9+/]+={0,2}$/.test(encoded) && encoded.length % 4 === 0;
  return !/[+\0-\x1f\p{White_Space}]/u.test(name) && isBase64 && fromBase64(encoded).length >= 5;
}

export function verifyCheckpoint(network, checkpoint) {
  const parts = /^(([^\n]*)\n(0|[1-9]\d{0,18})\n([^\n]{44})\n([^\n]*)\n)\n((?:— [^ \n]+ [^ \n]+\n)+)$/.exec(checkpoint);
  need(parts && utf8(checkpoint).length <= 8192, "the checkpoint is malformed");
  const [, body, origin, size, rootText, roster, signatures] = parts;
  need(origin === `quorumglass/${hex(network.id)}`, "the checkpoint is of another network");
  need(roster === network.rosterLine, "the checkpoint is of another roster");
  const root = fromBase64(rootText);
  need(root.length === 32 && base64(root) === rootText, "the checkpoint's root is malformed");

  const lines = signatures.slice(0, -1).split("\n").map((line) => line.split(" "));
  need(lines.length <= mostSignatures && lines.every(isSignatureLine), "the checkpoint has a malformed signature");
  const signers = network.replicas.filter((key, i) => {
    const name = `replica-${i + 1}`;
    const id = sha256(join([`${name}\n`, [4], key])).subarray(0, 4);
    const theirs = lines.filter((line) => line[1] === name).map((line) => fromBase64(line[2]));
    const first = theirs.find((bytes) => equal(bytes.subarray(0, 4), id));
    if (!first) return false;
    const time = fromLittleEndian(first.slice(4, 12).reverse());
    need(signed(key, first.subarray(12), `cosignature/v1\ntime ${time}\n`, body), `${name}'s signature on the checkpoint does not hold`);
    return true;
  });
  need(signers.length >= network.signers, `the checkpoint has ${signers.length} of the ${network.signers} signatures that it needs`);
  return { size: BigInt(size), root, signers: signers.map((key) => network.replicas.indexOf(key) + 1) };
}
