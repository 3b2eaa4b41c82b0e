// "Eras" in docs/formats-3.md.
import { equal, hex, Invalid, need } from "../bytes.js";
import { signed } from "../crypto/signature.js";
import { sha256 } from "../vendor/noble.js";
import { included, verifyCheckpoint } from "./log.js";
import { decode, encode } from "./protobuf.js";

/** @import { Message } from "./types.js" */

/**
 * An era has what a checkpoint is verified by, as a genesis does. It is in force from the leaf `from`.
 * @typedef {{id: Uint8Array, name: string, rosterLine: string, signers: number, replicas: Uint8Array[], keepers: string[],
 *   beaconKey: Uint8Array, timeMs: bigint, from: bigint, isLoss?: boolean, follows?: string, signedBy?: string[]}} Era
 */

const [handover, loss] = [1, 2];

/** @type {(era: Era, earlier: Era) => boolean} */
function goesOnFrom({ timeMs, isLoss, follows, signedBy = [] }, earlier) {
  const theirs = earlier.keepers.filter((keeper) => signedBy.includes(keeper));
  return timeMs > earlier.timeMs && theirs.length >= earlier.signers && (isLoss || follows === earlier.name);
}

/** @type {(id: Uint8Array, leaf: Message<"Era">, index: bigint) => Era} */
function eraOf(id, { charter, signatures, follows }, index) {
  const { network, timeMs, cause, signers, seats, beaconKey } = charter;
  const digest = sha256(encode("Charter", charter));
  const signedBy = signatures.map(({ keeper }) => hex(keeper));
  need(equal(network, id) && timeMs < 2n ** 48n, "the charter is of another network, or out of time");
  need(seats.length <= 7 && 2 * signers > seats.length && signers <= seats.length, "the charter's roster is out of range");
  need(cause === handover || (cause === loss && index === charter.logSize && charter.settingsNumber === timeMs), "the charter is neither a handover nor a loss");
  need(signedBy.length <= 28 && signedBy.every((keeper, i) => i === 0 || keeper > signedBy[i - 1]), "the charter's signatures are out of order");
  need(signatures.every(({ keeper, signature }) => signed(keeper, signature, "quorumglass/v3/charter\n", digest)), "a signature on the charter does not hold");
  return {
    id, signers, beaconKey, timeMs, signedBy, name: hex(digest), rosterLine: `era ${hex(digest)}`, follows: hex(follows),
    replicas: seats.map(({ key }) => key), keepers: seats.map(({ keeper }) => hex(keeper)), isLoss: cause === loss, from: cause === loss ? index : index + 1n,
  };
}

export class Eras {
  /** @type {Era[]} */
  #all;

  /** @param {ReturnType<typeof import("./network.js").readGenesis>} network */
  constructor(network) {
    /** The one that a follower of all the records is in. @type {Era} */
    this.present = { ...network, name: hex(network.id), timeMs: 0n, from: 0n };
    this.#all = [this.present];
    this.learn(network.records);
  }

  /**
   * A record that does not hold is passed over.
   * @param {Message<"LogProof">[]} records
   */
  learn(records) {
    let faults = 0;
    for (const record of records) {
      try {
        const era = this.#verify(record);
        if (goesOnFrom(era, this.present)) this.present = era;
      } catch (error) {
        if (!(error instanceof Invalid)) throw error;
        if (++faults === 256) return;
      }
    }
  }

  /** @param {Message<"LogProof">} record */
  #verify({ checkpoint, leaves }) {
    const leaf = leaves.length === 1 && decode("Event", leaves[0].data).era;
    need(leaf?.charter, "it is not the record of an era");
    const era = eraOf(this.present.id, leaf, leaves[0].index);
    const known = this.#all.find(({ name }) => name === era.name);
    if (known) return known;
    const [line, claimed] = [this.lineOf(this.present), this.of(checkpoint)];
    const [oldest] = line.slice(-1);
    const isMissingLink = claimed && line.includes(claimed) && oldest.follows === era.name && era.timeMs < oldest.timeMs;
    const earlier = this.#all.find((other) => goesOnFrom(era, other));
    need(isMissingLink || earlier, "too few keepers signed the charter");
    const { size, root } = verifyCheckpoint(isMissingLink ? claimed : (era.isLoss && era) || earlier, checkpoint);
    need(included(leaves[0], size, root), "the charter is not in the signed log");
    this.#all.push(era);
    return era;
  }

  /**
   * Gives the era that a checkpoint names, if it is known.
   * @param {string} checkpoint
   */
  of(checkpoint) {
    return this.#all.find(({ rosterLine }) => rosterLine === checkpoint.split("\n", 4)[3]);
  }

  /**
   * Gives the eras of a log, from its latest back, for as long as they are known.
   * @type {(latest: Era) => Era[]}
   */
  lineOf(latest) {
    const before = this.#all.find(({ name, timeMs }) => name === latest.follows && timeMs < latest.timeMs);
    return [latest, ...(before ? this.lineOf(before) : [])];
  }

  /**
   * Says whether the present log has a loss that rules out a leaf of an earlier era's log.
   * @type {(era: Era, index: bigint) => boolean}
   */
  lost(era, index) {
    const inForce = this.lineOf(era).find(({ from }) => from <= index);
    const first = this.lineOf(this.present).find((other) => other === inForce || (other.isLoss && other.from <= index));
    return first !== undefined && first !== inForce;
  }
}
