// A standing roll, whose members' links serve all its polls. organiser.d.ts documents it.

import { fromHex } from "../bytes.js";
import { formats } from "../crypto/ballot.js";
import { issuePass } from "../crypto/pass.js";
import { shuffledNumbers } from "../crypto/registrar.js";
import { withdrawn } from "./rollbook.js";
import { cellOf, checkCrowds, linksOf } from "./voters.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Members, Organiser, RollPlan, Terms } from "../organiser.js" */
/** @import { Roll } from "../net/rolls.js" */
/**
 * @typedef {object} Desk is what a roll needs of its organiser.
 * @property {import("./rollbook.js").RollBook} book
 * @property {Uint8Array} registrar
 * @property {string} networkId
 * @property {string[]} sites
 * @property {(plan: any, options?: Retrying) => ReturnType<Organiser["quote"]>} quote
 * @property {(plan: object, options?: Retrying) => Promise<string>} sign
 * @property {Organiser["submitPoll"]} submit
 */

export class StandingRoll {
  #desk;
  #roll;
  /** @type {number[] | undefined} */
  #order;

  /**
   * @param {Desk} desk
   * @param {Roll} roll
   */
  constructor(desk, roll) {
    this.#desk = desk;
    this.#roll = roll;
    this.id = roll.id;
  }

  get size() {
    return this.#roll.size;
  }

  /** @param {number} place */
  numberOf(place) {
    if (!(Number.isInteger(place) && place >= 0 && place < this.size)) throw new RangeError(`the roll's places run from 0 to ${this.size - 1}`);
    this.#order ??= shuffledNumbers(this.#desk.registrar, this.#roll.firstSize);
    return this.#order[place] ?? place;
  }

  /** @type {(place: number, terms?: Terms) => {pass: string, link: string, secondLink?: string}} */
  issue(place, { weight = 1, group } = {}) {
    if (!(Number.isSafeInteger(weight) && weight > 0)) throw new RangeError("a weight on a standing roll is a whole number above zero");
    const serial = this.numberOf(place);
    const terms = { poll: this.id, serial, generation: generationOf(this.#roll, serial), weight, group: cellOf(this.#roll.breakdowns.map(({ groups }) => groups), group) };
    const pass = issuePass(formats[3], this.#desk.registrar, fromHex(this.#desk.networkId), terms);
    return { pass, ...linksOf(this.#desk.sites, terms, pass) };
  }

  /** @type {(members: Members, options?: Retrying) => Promise<void>} */
  async enlarge({ voters, votesMayShow }, options) {
    if (votesMayShow !== true) checkCrowds(this.#present(this.#roll, voters));
    this.#roll = await this.#desk.book.grow(voters.length, options);
  }

  /** @type {(place: number, options?: Retrying) => Promise<void>} */
  async replace(place, options) {
    const serial = this.numberOf(place);
    this.#roll = await this.#desk.book.change((roll) => ({ generations: [{ serial, generation: generationOf(roll, serial) + 1 }] }), options);
  }

  /** @type {(place: number, options?: Retrying) => Promise<void>} */
  async revoke(place, options) {
    this.#roll = await this.#desk.book.withdraw(this.numberOf(place), options);
  }

  /** @type {(plan: RollPlan, options?: Retrying) => ReturnType<Organiser["quote"]>} */
  quote(plan, options) {
    return this.#desk.book.following((roll) => this.#desk.quote(this.#planOn(roll, plan), options), options);
  }

  /** @type {(plan: RollPlan, options?: Retrying) => Promise<string>} */
  signPoll(plan, options) {
    return this.#desk.book.following((roll) => this.#desk.sign(this.#planOn(roll, plan), options), options);
  }

  /** @type {(plan: RollPlan, options?: Retrying) => Promise<{id: number}>} */
  createPoll(plan, options) {
    const { book, sign, submit } = this.#desk;
    return book.following(async (roll) => submit(await sign(this.#planOn(roll, plan), options), options), options);
  }

  /** Leaves out those who were revoked. @type {(roll: Roll, voters: Terms[]) => Terms[]} */
  #present({ generations, size }, voters) {
    return generations.size === 0 ? voters : voters.filter((_, place) => place >= size || generations.get(this.numberOf(place)) !== withdrawn);
  }

  /** @type {(roll: Roll, plan: RollPlan) => object} */
  #planOn(roll, plan) {
    this.#roll = roll;
    if (plan.voters?.length !== roll.size) throw new RangeError(`a poll of this roll needs all its ${roll.size} places, as voters`);
    if ("weightDecimals" in plan) throw new RangeError("weights on a standing roll have no decimals");
    const voters = this.#present(roll, plan.voters);
    const isGrouped = voters.some(({ group }) => group !== undefined);
    return {
      ...plan, voters, rollSize: voters.length, roll: roll.id, rollRevision: roll.revision, registrar: roll.registrar, breakdowns: roll.breakdowns,
      unweighted: voters.every(({ weight = 1 }) => weight === 1),
      ...(!isGrouped && { usedBreakdowns: [], groupMinimum: 0 }),
    };
  }
}

/** @type {(roll: Roll, serial: number) => number} */
function generationOf({ generations }, serial) {
  if (generations.get(serial) === withdrawn) throw new RangeError("this member has been revoked for good");
  return generations.get(serial) ?? 0;
}
