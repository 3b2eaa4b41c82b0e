// Changes one roll on the ledger. Its changes take turns, since side by side all but one would be refused as Stale.

import { toHex } from "../bytes.js";
import { getPublicKey } from "../crypto/signature.js";
import { firstRollFrom, laterRollFrom, rollAfter } from "../net/rolls.js";
import { readBest } from "../net/witnesses.js";
import { checkClock, openWrite } from "../net/write.js";
import { Refusal } from "../refusal.js";
import { setSizes } from "./sizes.js";
import { Stakes } from "./stakes.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Call, Change, Roll } from "../net/rolls.js" */
/** @import { Sizes } from "./sizes.js" */
/** @typedef {{sizes?: Sizes, seat?: {place: number, cell: number}, endsProxies?: boolean}} Sequel is what must follow a change's write. It travels in an unsettled error's request. */
/** @typedef {Change & {follows?: number | string}} Signed a change as its write has it */
/** @typedef {(Change & {sequel?: Sequel}) | false} Planned */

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
  stakes = new Stakes();
  /** What the contests have yet to be told. @type {Sizes} */
  owed = { revision: 0, voters: {} };
  /** By voter number, the links that this program has replaced, and the most weight that it has issued each with. @type {Map<number, {generation: number, weight: number}>} */
  #links = new Map();
  #writer;
  #id;
  #registrar;
  /** @type {Roll | undefined} */
  #known;
  /** The changes that may have been made, and that #known lacked. @type {Map<string, {change: Signed, sequel: Sequel}>} */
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
    return [...this.#ahead.values()].some(({ change }) => change.generations?.some((raised) => (raised.serial ?? 0) === serial));
  }

  /** @type {(serial: number, weight: number) => void} */
  noteLink(serial, weight) {
    const link = this.#links.get(serial);
    if (link && link.generation === this.known.generations.get(serial)) link.weight = Math.max(link.weight, weight);
  }

  /** The weights of the present links that this program has replaced, by voter number. */
  get ownLinks() {
    return new Map([...this.#links].filter(([serial, { generation }]) => generation === this.known.generations.get(serial)).map(([serial, { weight }]) => [serial, weight]));
  }

  /** @param {Roll} roll */
  #take(roll) {
    this.#known = roll;
    for (const [name, { change, sequel }] of this.#ahead) {
      if (Number(change.follows ?? 0) >= roll.revision) continue;
      this.#ahead.delete(name);
      if (showsIn(roll, change)) this.#follow(change, sequel);
    }
  }

  /** Takes up the sequel of a change that was made. It may be told of one again, or late. @type {(change: Signed, sequel: Sequel) => void} */
  #follow({ generations = [] }, { sizes, seat }) {
    this.#owe(sizes);
    for (const { serial = 0, generation } of generations.filter(({ serial = 0, generation }) => (this.#links.get(serial)?.generation ?? 0) < generation)) {
      this.#links.set(serial, { generation, weight: 0 });
      if (seat && this.seating) this.seating.cells[seat.place] = seat.cell;
    }
  }

  /** Keeps the larger of two sizes, unless it is from before a move. @param {Sizes} [sizes] */
  #owe({ revision, voters, mayFall } = { revision: 0, voters: {} }) {
    const isLaterMove = mayFall && revision >= this.owed.revision;
    for (const [id, size] of Object.entries(voters)) {
      const { owed } = this;
      const kept = isLaterMove ? size : Math.max(size, owed.voters[Number(id)] ?? 0);
      this.owed = { revision: Math.max(revision, owed.revision), voters: { ...owed.voters, [id]: kept }, mayFall: isLaterMove || owed.mayFall };
    }
  }

  /** Its error is never that of one of its writes, which a caller would take for the change's. @type {(sizes?: Sizes, options?: Retrying) => Promise<void>} */
  async pay(sizes, options) {
    this.#owe(sizes);
    const { owed } = this;
    await setSizes(this.#writer, this.#registrar, owed, options).catch((cause) => {
      throw Object.assign(new Refusal("Unavailable", `the open contests have yet to be told their sizes (${cause?.message ?? cause})`), { cause });
    });
    if (this.owed === owed) this.owed = { revision: 0, voters: {} };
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
    if (this.#known === before || roll.revision > this.known.revision) this.#take(roll); // a change may have been settled meanwhile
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

  /** Makes the change that plan gives, if any, and returns the roll after it. @type {(plan: (roll: Roll) => Planned | Promise<Planned>, options?: Retrying) => Promise<Roll>} */
  change(plan, options) {
    return this.following(async (roll) => {
      const planned = await plan(roll);
      if (!planned) return roll;
      const { sequel, ...change } = planned;
      const changeRoll = { roll: roll.id, registrar: toHex(getPublicKey(this.#registrar)), follows: roll.revision, listDigest: roll.listDigest, ...change };
      await checkClock(this.#writer.network, options);
      await this.settle({ ...this.#writer.sign({ changeRoll }, this.#registrar), sequel }, options);
      return this.known;
    }, options);
  }

  /** A first try and a later one both come here, even in another process. @type {(request: Record<string, any>, options?: Retrying) => Promise<number>} */
  async settle(request, options) {
    const { sequel, ...signed } = request;
    const { changeRoll } = /** @type {{changeRoll: Signed}} */ (openWrite(signed));
    const id = await this.settling(changeRoll, this.#writer.settle(signed, options), sequel).catch((error) => {
      throw "request" in error ? Object.assign(error, { request: JSON.stringify(request) }) : error;
    });
    await this.pay(undefined, options).catch((cause) => Promise.reject(unfinished(request, cause)));
    return id;
  }

  /**
   * Takes in the outcome of a try at a change. It reads nothing, since a read could fail after the write was made.
   * @type {(change: Signed, outcome: Promise<number>, sequel?: Sequel) => Promise<number>}
   */
  async settling(change, outcome, sequel = {}) {
    const [follows, name] = [Number(change.follows ?? 0), JSON.stringify(change)];
    const isAhead = () => follows >= this.known?.revision;
    try {
      const id = await outcome;
      this.#follow(change, sequel);
      if (follows === this.#known?.revision) this.#take(rollAfter(this.known, change));
      else if (isAhead()) this.#ahead.set(name, { change, sequel });
      return id;
    } catch (error) {
      if (error instanceof Refusal && "request" in error && isAhead()) this.#ahead.set(name, { change, sequel });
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

/** Whether a roll's next revision did what a change would. @type {(roll: Roll, change: Signed) => boolean} */
function showsIn(roll, { follows = 0, size, generations = [] }) {
  const revision = Number(follows) + 1;
  return generations.every(({ serial = 0, generation }) => roll.generations.get(serial) === generation && roll.raisedAt.get(serial) === revision)
    && (!size || (size === roll.size && roll.grewAt === revision));
}

/** The unsettled error of a change that is known to be made. @type {(request: Record<string, any>, cause: Error) => Refusal} */
export function unfinished(request, cause) {
  const { expiresMs } = /** @type {{expiresMs: string}} */ (openWrite(request));
  return Object.assign(new Refusal("Unavailable", `the change was made, and settle will finish it: ${cause.message}`), { request: JSON.stringify(request), expiresMs: Number(expiresMs), cause });
}
