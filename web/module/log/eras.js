// Follows a network from its genesis to its present keepers: "Eras" in docs/formats-3.md. It mirrors Go's package era.

import { concat, fromBase64, fromHex, toHex, utf8 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { isSignedBy } from "../crypto/signature.js";
import { Refusal } from "../refusal.js";
import { encode } from "./encode.js";
import { Log } from "./log.js";
import { decode } from "./wire.js";

/**
 * @typedef {import("./rows.js").Message} Message
 * @typedef {{id: string, timeMs: number, isLoss: boolean, firstLeaf: number, signers: number, replicas: Message[],
 *   settings: Message, settingsNumber: number, log: Log, leaf?: Message, record?: Message}} Era
 */

const [mostFaults, mostSignatures, mostReplicas] = [256, 28, 7];
/** Bounds the eras that are known and were never the present. Past keepers can make any number. */
const mostBypassed = 64;

export class Eras {
  #network;
  /** @type {Map<string, Era>} */
  #known = new Map();
  /** @type {Era[]} */
  #entered = [];
  /** Only its checkpoints are acted on. @type {Era} */
  present;

  /**
   * @param {string} id the network's, in hex
   * @param {any} genesis
   */
  constructor(id, genesis) {
    const { signers, replicas } = genesis;
    this.#network = id;
    this.present = { id, timeMs: 0, isLoss: false, firstLeaf: 0, signers, replicas, settings: genesis, settingsNumber: 0, log: new Log(id, genesis) };
    this.#known.set(id, this.present);
  }

  /** Those by which the present was reached come first, so that whoever takes them gets there too. */
  get records() {
    return [...new Set([...this.#entered, ...this.#known.values()])].flatMap(({ record }) => record ?? []);
  }

  /**
   * Learns from records, in their order. It passes over those that do not hold.
   * @param {Message[]} [records]
   */
  take(records = []) {
    let faults = 0;
    for (const record of records) {
      try {
        this.#take(record);
      } catch {
        // Whatever rests on it fails its own check.
        if (++faults === mostFaults) return;
      }
    }
  }

  /** @param {Message} record */
  #take({ checkpoint, leaves }) {
    const { era: leaf } = /** @type {Message} */ (decode("Event", fromBase64(leaves[0].data)));
    const id = toHex(sha256(encode("Charter", leaf.charter)));
    if (leaves.length !== 1) return;
    const [{ index, data, path }] = leaves;
    const era = this.#known.get(id) ?? this.#open(id, leaf, { checkpoint, leaves: [{ index, data, path }] });
    if (succeeds(era, this.present)) this.#entered.push((this.present = era));
    const isWanted = this.#known.has(id) || this.#lineage(this.present).some((ours) => ours === era || followsOf(ours) === id);
    if (!isWanted && this.#known.size - this.#entered.length > mostBypassed) throw new Error("the present keepers did not sign it");
    this.#known.set(id, era);
  }

  /** @type {(id: string, leaf: Message, record: any) => Era} */
  #open(id, leaf, record) {
    const { network, timeMs, cause, signers, seats, settings, settingsNumber, logSize = 0 } = leaf.charter;
    const replicas = seats.map((/** @type {Message} */ { key, keeper }) => ({ key: toHex(fromBase64(key)), keeper }));
    const [isLoss, index] = [cause === "Loss", Number(record.leaves[0].index ?? 0)];
    const era = {
      id, isLoss, signers, replicas, leaf, record, timeMs: Number(timeMs), firstLeaf: isLoss ? index : index + 1,
      settings: JSON.parse(settings), settingsNumber: Number(settingsNumber), log: new Log(this.#network, { signers, replicas }, id),
    };
    const known = [...this.#known.values()];
    const [heir, parent] = [this.of(record.checkpoint), known.find((other) => succeeds(era, other))];
    // A later era of the present log may vouch for the one link that its own lineage lacks.
    const ours = this.#lineage(this.present);
    const [last] = ours.slice(-1);
    const isLink = heir && ours.includes(heir) && followsOf(last) === id && era.timeMs < last.timeMs;
    const fitsLoss = index === Number(logSize) && settingsNumber === timeMs;
    const isSound = network === this.#network && replicas.length <= mostReplicas && 2 * signers > replicas.length && (isLoss ? fitsLoss : cause === "Handover");
    const prover = isLink ? heir : parent && allHold(id, leaf.signatures) && (isLoss ? era : parent);
    if (!isSound || !prover) throw new Error("this is not the record of an era");
    prover.log.events(record);
    return era;
  }

  /**
   * Returns the era that a checkpoint claims, if it is known.
   * @param {string} checkpoint
   */
  of(checkpoint) {
    return this.#known.get(/^(?:.*\n){3}era (.*)/.exec(checkpoint)?.[1] ?? this.#network);
  }

  /**
   * Returns the events of a proof that is to be acted on.
   * @param {any} proof
   */
  events(proof) {
    const era = this.of(proof.checkpoint) ?? this.present;
    // An honest gateway may be a moment behind.
    if (era !== this.present) throw new Refusal("Unavailable", "the checkpoint is of an earlier era of the network");
    return era.log.events(proof);
  }

  /**
   * Returns the eras of a log, from the latest back, as far as they are known.
   * @type {(era: Era | undefined) => Era[]}
   */
  #lineage(era) {
    const earlier = era && this.#known.get(followsOf(era));
    return era ? [era, ...(earlier && earlier.timeMs < era.timeMs ? this.#lineage(earlier) : [])] : [];
  }

  /**
   * Whether a reset may have taken away what was signed in an era.
   * @param {Era} era
   */
  mayHaveLost(era) {
    const ours = this.#lineage(this.present);
    return ours.some(({ isLoss, timeMs }) => isLoss && (timeMs > era.timeMs || !ours.includes(era)));
  }

  /**
   * Only a loss can bypass an era. Any other that the log lacks was made up by keepers who had left.
   * @param {Era} era
   */
  isMadeUp(era) {
    const ours = this.#lineage(this.present);
    return !ours.at(-1)?.leaf && !ours.includes(era) && !this.mayHaveLost(era);
  }

  /**
   * Whether the charters alone show that a reset has taken away a leaf of an era's log.
   * @type {(era: Era, index: number) => boolean}
   */
  hasLost(era, index) {
    const then = this.#lineage(era).find(({ firstLeaf }) => firstLeaf <= index);
    const now = this.#lineage(this.present).find((later) => later === then || (later.isLoss && later.firstLeaf <= index));
    return Boolean(then && now && now !== then);
  }

  /**
   * Whether only entries that a reset has lost can have given a poll this number.
   * @param {number} poll
   */
  hasLostPoll(poll) {
    return this.#lineage(this.present).some(({ isLoss, leaf, timeMs }) => isLoss && poll > Number(leaf?.jobs ?? 0) && poll <= timeMs);
  }
}

/** @param {Era} era */
function followsOf({ leaf }) {
  return toHex(fromBase64(leaf?.follows));
}

/**
 * Whether a follower may go from one era to another, if that one's record and signatures hold.
 * @type {(era: Era, from: Era) => boolean}
 */
function succeeds(era, from) {
  const signers = era.leaf?.signatures?.map((/** @type {Message} */ { keeper }) => keeper) ?? [];
  const count = from.replicas.filter(({ keeper }) => signers.includes(keeper)).length;
  return era.timeMs > from.timeMs && (era.isLoss || followsOf(era) === from.id) && count >= Math.max(from.signers, 1);
}

/** @type {(id: string, signatures: Message[]) => boolean} */
function allHold(id, signatures) {
  const said = concat(utf8("quorumglass/v3/charter\n"), fromHex(id));
  return signatures.length <= mostSignatures &&
    signatures.every(({ keeper, signature }, i) => keeper > (signatures[i - 1]?.keeper ?? "") && isSignedBy(fromHex(keeper), said, fromBase64(signature)));
}
