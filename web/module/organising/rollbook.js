// Changes one roll on the ledger. Its changes take turns, since side by side all but one would be refused as Stale.

import { toHex } from "../bytes.js";
import { getPublicKey } from "../crypto/signature.js";
import { firstRollFrom, laterRollFrom, rollAfter } from "../net/rolls.js";
import { readBest } from "../net/witnesses.js";
import { Refusal } from "../refusal.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Call, Change, Roll } from "../net/rolls.js" */

/** The generation of a voter number that is revoked for good. */
export const withdrawn = 2 ** 32 - 1;

export class RollBook {
  /** A standing roll's, once this program has shown a list. @type {import("./admitted.js").Admitted | undefined} */
  admitted;
  /** By place, the cells that this program has given an election which may be open until some time. @type {{cells: number[], untilMs: number} | undefined} */
  seating;
  /** Says that the roll was made or last enlarged with no weights, and no poll has had any since. */
  isWeightless = false;
  /** The polls that were asked to leave weights out. A request reads the same if its roll had none. @type {Set<number>} */
  leftOutOf = new Set();
  #writer;
  #id;
  #registrar;
  /** @type {Roll | undefined} */
  #known;
  /** The changes that may have been made, and that #known lacked. @type {Map<string, {follows: number, serials: number[]}>} */
  #ahead = new Map();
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

  /** The roll as it was last read or changed. It must have been read. */
  get known() {
    return /** @type {Roll} */ (this.#known);
  }

  /** Whether an unsettled change may have withdrawn a voter number's pass. @param {number} serial */
  isInDoubt(serial) {
    for (const [name, { follows }] of this.#ahead) if (follows < this.known.revision) this.#ahead.delete(name);
    return [...this.#ahead.values()].some(({ serials }) => serials.includes(serial));
  }

  /** Reads the roll from its beginning, since a reset may have undone changes. @type {(options?: Retrying) => Promise<Roll>} */
  readAfresh(options) {
    return this.#inTurn(() => this.#read(options, 0, true));
  }

  /** Returns the later of two gateways' rolls, of at least some revision. @type {(options?: Retrying, revision?: number, afresh?: boolean) => Promise<Roll>} */
  async #read(options, revision = 0, afresh = false) {
    const before = this.#known;
    const { evidence } = this.#writer.network;
    /** @param {Call} call */
    const ask = async (call) => {
      const roll = await laterRollFrom(call, evidence, (!afresh && before) || (await firstRollFrom(call, evidence, this.#id)));
      if (roll.revision < revision) throw new Refusal("Unavailable", `it does not yet prove revision ${revision} of roll ${roll.id}`);
      return roll;
    };
    const roll = await readBest(this.#writer.network, ask, (/** @type {Roll} */ a, /** @type {Roll} */ b) => a.revision - b.revision, options);
    if (this.#known === before || roll.revision > this.known.revision) this.#known = roll; // a change may have been settled meanwhile
    return this.known;
  }

  /**
   * Calls write with the roll as it is, and again whenever another writer has come first.
   * @type {<T>(write: (roll: Roll) => Promise<T>, options?: Retrying) => Promise<T>}
   */
  following(write, options) {
    return this.#inTurn(async () => {
      for (let roll = await this.#read(options); ; roll = await this.#read(options, roll.revision + 1)) {
        try {
          return await write(roll);
        } catch (error) {
          if (!(error instanceof Refusal && error.reason === "Stale")) throw error;
        }
      }
    });
  }

  /** @type {<T>(work: () => Promise<T>) => Promise<T>} */
  #inTurn(work) {
    const done = this.#queue.then(work, work);
    this.#queue = done;
    return done;
  }

  /** Makes the change that plan gives, if any, and returns the roll after it. @type {(plan: (roll: Roll) => Change | false | Promise<Change | false>, options?: Retrying) => Promise<Roll>} */
  change(plan, options) {
    return this.following(async (roll) => {
      const change = await plan(roll);
      if (!change) return roll;
      const changeRoll = { roll: roll.id, registrar: toHex(getPublicKey(this.#registrar)), follows: roll.revision, listDigest: roll.listDigest, ...change };
      await this.settling(changeRoll, this.#writer.make({ changeRoll }, options, this.#registrar));
      return this.known;
    }, options);
  }

  /**
   * Takes in the outcome of a try at a change. It reads nothing, since a read could fail after the write was made.
   * @type {(change: Change & {follows?: number | string}, outcome: Promise<number>) => Promise<number>}
   */
  async settling(change, outcome) {
    const follows = Number(change.follows ?? 0);
    const serials = change.generations?.map(({ serial = 0 }) => serial) ?? [];
    const name = `${follows} ${serials}`;
    try {
      const id = await outcome;
      if (follows === this.#known?.revision) this.#known = rollAfter(this.known, change);
      else if (follows > Number(this.#known?.revision)) this.#ahead.set(name, { follows, serials });
      return id;
    } catch (error) {
      if (error instanceof Refusal && "request" in error) this.#ahead.set(name, { follows, serials });
      else if (error instanceof Refusal) this.#ahead.delete(name);
      throw error;
    }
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
