// A standing roll, whose members' links serve all its polls. organiser.d.ts documents it.

import { fromHex } from "../bytes.js";
import { formats } from "../crypto/ballot.js";
import { issuePass } from "../crypto/pass.js";
import { shuffledNumbers } from "../crypto/registrar.js";
import { Admitted } from "./admitted.js";
import { defaultLatestClose } from "./closing.js";
import { createInLine } from "./line.js";
import { withdrawn } from "./rollbook.js";
import { fits, standingSpareOf } from "./room.js";
import { cellOf, checkCrowds, linksOf, sizeOf } from "./voters.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Members, Organiser, RollPlan, Terms } from "../organiser.js" */
/** @import { Roll } from "../net/rolls.js" */
/** @import { OpenPoll } from "./progress.js" */
/**
 * @typedef {object} Desk is what a roll needs of its organiser.
 * @property {import("./rollbook.js").RollBook} book
 * @property {Uint8Array} registrar
 * @property {string} networkId
 * @property {() => string[]} sites
 * @property {(options?: Retrying) => Promise<OpenPoll[]>} openPolls
 * @property {(plan: any, options?: Retrying) => ReturnType<Organiser["quote"]>} quote
 * @property {(plan: object, options?: Retrying) => Promise<string>} sign
 * @property {Organiser["submitPoll"]} submit
 */

export class StandingRoll {
  #desk;
  /** @type {number[] | undefined} */
  #order;

  /** @param {Desk} desk whose book has been read */
  constructor(desk) {
    this.#desk = desk;
    this.id = desk.book.known.id;
  }

  get #roll() {
    return this.#desk.book.known;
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
    if (this.#desk.book.isInDoubt(serial)) throw new RangeError("this member's link may have been withdrawn: settle that change first");
    this.#desk.book.admitted?.check(place, weight);
    const terms = { poll: this.id, serial, generation: generationOf(this.#roll, serial), weight, group: cellOf(this.#roll.breakdowns.map(({ groups }) => groups), group) };
    const pass = issuePass(formats[3], this.#desk.registrar, fromHex(this.#desk.networkId), terms);
    return { pass, ...linksOf(this.#desk.sites(), terms, pass) };
  }

  /** @type {(members: Members, options?: Retrying) => Promise<void>} */
  async enlarge({ voters, votesMayShow }, options) {
    const { book, openPolls } = this.#desk;
    await book.change(async (roll) => {
      if (votesMayShow !== true) checkCrowds(this.#present(roll, voters));
      if (voters.length < roll.size) return false;
      const list = book.admitted?.atLeast(voters) ?? voters;
      const open = await openPolls(options);
      for (const poll of open) this.#checkRoom(roll, list, poll);
      const closes = open.filter(({ spec }) => !spec.unweighted).map(({ spec }) => Number(spec.latestCloseMs ?? spec.closesMs));
      book.admitted = new Admitted().with(list, Math.max(0, ...closes));
      return voters.length > roll.size && { size: voters.length };
    }, options);
  }

  /** Refuses a list that an open poll would not count in full. @type {(roll: Roll, list: Terms[], poll: OpenPoll) => void} */
  #checkRoom(roll, list, { id, spec }) {
    const electorsAmong = (/** @type {Terms[]} */ some) => this.#present(roll, some, Number(spec.rollRevision ?? 0));
    const withFirstLinks = list.slice(0, roll.size).filter((_, place) => !roll.generations.get(this.numberOf(place)));
    // If those have weights, the poll was meant to leave weights out.
    if (spec.unweighted && hasWeights(electorsAmong(list)) && !hasWeights(withFirstLinks)) {
      throw new RangeError(`poll ${id} is open, and would count each member as 1 whatever their weight; wait for its close, and give a later poll a maxWeight`);
    }
    if (!fits(sizeOf(electorsAmong(list)), spec)) throw new RangeError(`poll ${id} is open, and has no room for so many more voters or so much more weight; wait for its close`);
  }

  /** @type {(place: number, options?: Retrying) => Promise<void>} */
  async replace(place, options) {
    const serial = this.numberOf(place);
    await this.#desk.book.change(async (roll) => {
      await this.#forgetClosed(options);
      return { generations: [{ serial, generation: generationOf(roll, serial) + 1 }] };
    }, options);
  }

  /** Drops what was admitted once no poll is open. @type {(options?: Retrying) => Promise<void>} */
  async #forgetClosed(options) {
    const { book, openPolls } = this.#desk;
    if (book.admitted?.holds && (await openPolls(options)).length === 0) book.admitted = undefined;
  }

  /** A request may be submitted at any time once it is signed. @type {(roll: Roll, plan: RollPlan, options?: Retrying) => Promise<string>} */
  async #sign(roll, plan, options) {
    const { book, sign } = this.#desk;
    const whole = this.#planOn(roll, plan);
    await this.#forgetClosed(options);
    const request = await sign(whole, options);
    if (!whole.unweighted) book.admitted = (book.admitted ?? new Admitted()).with(plan.voters, Number(plan.latestCloseMs ?? defaultLatestClose(plan)));
    return request;
  }

  /** @type {(place: number, options?: Retrying) => Promise<void>} */
  async revoke(place, options) {
    await this.#desk.book.withdraw(this.numberOf(place), options);
  }

  /** @type {(plan: RollPlan, options?: Retrying) => ReturnType<Organiser["quote"]>} */
  quote(plan, options) {
    return this.#desk.book.following((roll) => this.#desk.quote(this.#planOn(roll, plan), options), options);
  }

  /** @type {(plan: RollPlan, options?: Retrying) => Promise<string>} */
  signPoll(plan, options) {
    return this.#desk.book.following((roll) => this.#sign(roll, plan, options), options);
  }

  /** @type {(plan: RollPlan, options?: Retrying) => Promise<{id: number}>} */
  createPoll(plan, options) {
    const { book, quote, submit } = this.#desk;
    return book.following((roll) => createInLine(plan, {
      quote: (asked) => quote(this.#planOn(roll, asked), options),
      sign: (asked) => this.#sign(roll, asked, options),
      submit: (request) => submit(request, options),
    }), options);
  }

  /** Leaves out those who had been revoked by a revision. @type {(roll: Roll, voters: Terms[], revision?: number) => Terms[]} */
  #present({ generations, raisedAt, size }, voters, revision = Infinity) {
    const hadLeft = (/** @type {number} */ serial) => generations.get(serial) === withdrawn && Number(raisedAt.get(serial)) <= revision;
    return generations.size === 0 ? voters : voters.filter((_, place) => place >= size || !hadLeft(this.numberOf(place)));
  }

  /** @type {(roll: Roll, plan: RollPlan) => Record<string, unknown>} */
  #planOn(roll, plan) {
    if (plan.voters?.length !== roll.size) throw new RangeError(`a poll of this roll needs all its ${roll.size} places, as voters`);
    if ("weightDecimals" in plan) throw new RangeError("weights on a standing roll have no decimals");
    const voters = this.#present(roll, plan.voters);
    const spare = standingSpareOf(voters.length, roll.size);
    const maxVoters = plan.maxVoters ?? voters.length + spare;
    const isGrouped = voters.some(({ group }) => group !== undefined);
    return {
      ...plan, voters, rollSize: voters.length, roll: roll.id, rollRevision: roll.revision, registrar: roll.registrar, breakdowns: roll.breakdowns,
      spare, unweighted: !hasWeights(voters) && (plan.maxWeight ?? maxVoters) === maxVoters,
      ...(!isGrouped && { usedBreakdowns: [], groupMinimum: 0 }),
    };
  }
}

/** @type {(roll: Roll, serial: number) => number} */
function generationOf({ generations }, serial) {
  if (generations.get(serial) === withdrawn) throw new RangeError("this member has been revoked for good");
  return generations.get(serial) ?? 0;
}

/** @param {Terms[]} voters */
const hasWeights = (voters) => voters.some(({ weight = 1 }) => weight !== 1);
