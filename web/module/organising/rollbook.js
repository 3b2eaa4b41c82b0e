// Changes one roll on the ledger. Its changes take turns, since side by side all but one would be refused as Stale.

import { toHex } from "../bytes.js";
import { getPublicKey } from "../crypto/signature.js";
import { firstRollFrom, laterRollFrom } from "../net/rolls.js";
import { readBest } from "../net/witnesses.js";
import { Refusal } from "../refusal.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Call, Roll } from "../net/rolls.js" */

/** The generation of a voter number that is revoked for good. */
export const withdrawn = 2 ** 32 - 1;

export class RollBook {
  #writer;
  #id;
  #registrar;
  /** @type {Roll | undefined} */
  #known;
  /** @type {Promise<unknown>} */
  #queue = Promise.resolve();

  /**
   * @param {import("./writer.js").Writer} writer
   * @param {number} id
   * @param {Uint8Array} registrar its secret
   */
  constructor(writer, id, registrar) {
    this.#writer = writer;
    this.#id = id;
    this.#registrar = registrar;
  }

  /** Returns the later of two gateways' rolls, of at least some revision. @type {(options?: Retrying, revision?: number) => Promise<Roll>} */
  async read(options, revision = 0) {
    const { evidence } = this.#writer.network;
    /** @param {Call} call */
    const ask = async (call) => {
      const roll = await laterRollFrom(call, evidence, this.#known ?? (await firstRollFrom(call, evidence, this.#id)));
      if (roll.revision < revision) throw new Refusal("Unavailable", `it does not yet prove revision ${revision} of roll ${roll.id}`);
      return roll;
    };
    const roll = await readBest(this.#writer.network, ask, (/** @type {Roll} */ a, /** @type {Roll} */ b) => a.revision - b.revision, options);
    return (this.#known = roll);
  }

  /**
   * Calls write with the roll as it is, and again whenever another writer has come first.
   * @type {<T>(write: (roll: Roll) => Promise<T>, options?: Retrying) => Promise<T>}
   */
  following(write, options) {
    const attempt = async () => {
      for (let roll = await this.read(options); ; roll = await this.read(options, roll.revision + 1)) {
        try {
          return await write(roll);
        } catch (error) {
          if (!(error instanceof Refusal && error.reason === "Stale")) throw error;
        }
      }
    };
    const done = this.#queue.then(attempt, attempt);
    this.#queue = done;
    return done;
  }

  /** Makes the change that plan gives, if any, and returns the roll after it. @type {(plan: (roll: Roll) => object | false, options?: Retrying) => Promise<Roll>} */
  change(plan, options) {
    return this.following(async (roll) => {
      const change = plan(roll);
      if (!change) return roll;
      const changeRoll = { roll: roll.id, registrar: toHex(getPublicKey(this.#registrar)), follows: roll.revision, listDigest: roll.listDigest, ...change };
      await this.#writer.make({ changeRoll }, options, this.#registrar);
      return this.read(options, roll.revision + 1);
    }, options);
  }

  /** @type {(serial: number, options?: Retrying) => Promise<Roll>} */
  withdraw(serial, options) {
    return this.change(({ generations }) => generations.get(serial) !== withdrawn && { generations: [{ serial, generation: withdrawn }] }, options);
  }

  /** @type {(size: number, options?: Retrying) => Promise<Roll>} */
  grow(size, options) {
    return this.change((roll) => size > roll.size && { size }, options);
  }
}
