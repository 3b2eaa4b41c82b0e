// A standing roll, whose members' links serve all its polls. organiser.d.ts documents it.

import { fromHex } from "../bytes.js";
import { formats } from "../crypto/ballot.js";
import { issuePass } from "../crypto/pass.js";
import { shuffledNumbers } from "../crypto/registrar.js";
import { isProxy, nextGeneration, rollAfter } from "../net/rolls.js";
import { withProxy } from "../proxies.js";
import { meetsLimits } from "../records.js";
import { Refusal } from "../refusal.js";
import { Admitted } from "./admitted.js";
import { defaultLatestClose, endsProxiesWithin } from "./closing.js";
import { admittedBy, cellIn, contestPlans, inContest, newElectionNonce, openJournal, payForContests } from "./contests.js";
import { detailsOf, each, findElection, guardOfMove, openingOf } from "./election.js";
import { createInLine } from "./line.js";
import { placesOf } from "./members.js";
import { endedOf, signPaper } from "./paper.js";
import { awaitSeals } from "./progress.js";
import { withdrawn } from "./rollbook.js";
import { fits, minBallotsOf, standingSpareOf } from "./room.js";
import { checkOnceEach, countsIn, isMember, missedEveryClose, notAMember, rollsAtClose } from "./sender.js";
import { lastCount } from "./sizes.js";
import { nonceWith } from "./stakes.js";
import { checkCrowds, hasWeights, linksOf, sizeOf } from "./voters.js";
import { weightsCast, weightsSpent } from "./weights.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { ElectionPlan, ElectionQuote, Giver, Launching, Members, Organiser, Paper, RollPlan, Terms } from "../organiser.js" */
/** @import { Roll } from "../net/rolls.js" */
/** @import { OpenPoll } from "./progress.js" */
/** @import { Planned } from "./rollbook.js" */
/** @import { Sizes } from "./sizes.js" */
/** @typedef {{place: number, cell: number}} Seat is where a member is moved to. */
/**
 * @typedef {object} Desk is what a roll needs of its organiser.
 * @property {import("./rollbook.js").RollBook} book
 * @property {import("./writer.js").Writer} writer
 * @property {Uint8Array} registrar
 * @property {string} networkId
 * @property {() => string[]} sites
 * @property {(options?: Retrying) => Promise<OpenPoll[]>} openPolls
 * @property {(plan: any, options?: Retrying) => ReturnType<Organiser["quote"]>} quote
 * @property {(plan: object, options?: Retrying, nonce?: Uint8Array) => Promise<string>} sign
 * @property {(options?: Retrying) => Promise<number>} balance
 * @property {Organiser["submitPoll"]} submit
 */

/** The most generations that one write can raise. */
const mostRaised = 1000;

/** Says that a change must be planned again. */
class ExtendedMeanwhile extends Refusal {}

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

  /** @type {(place: number, terms?: Terms, givers?: Giver[]) => {pass: string, link: string, secondLink?: string}} */
  issue(place, terms, givers = []) {
    if (this.#hasGiven(place)) throw new RangeError(`the member at place ${place} has given a proxy, and so has no link and can hold none`);
    const pass = this.#passAt(place, terms);
    const proxies = givers.map((giver) => {
      if (!this.#hasGiven(giver.place)) throw new RangeError(`the member at place ${giver.place} has given no proxy`);
      return { pass: this.#passAt(giver.place, giver), name: giver.name };
    });
    return { pass, ...linksOf(this.#desk.sites(), { poll: this.id, serial: this.numberOf(place) }, proxies.reduce(withProxy, pass)) };
  }

  /** @param {number} place */
  #hasGiven(place) {
    return isProxy(this.#roll.generations.get(this.numberOf(place)));
  }

  /** @type {(place: number, terms?: Terms) => string} */
  #passAt(place, { weight = 1, group } = {}) {
    if (!(Number.isSafeInteger(weight) && weight > 0)) throw new RangeError("a weight on a standing roll is a whole number above zero");
    const serial = this.numberOf(place);
    if (this.#desk.book.isInDoubt(serial)) throw new RangeError("this member's link may have been withdrawn: settle that change first");
    this.#desk.book.admitted?.check(place, weight);
    const terms = { poll: this.id, serial, generation: generationOf(this.#roll, serial), weight, group: cellIn(this.#roll.breakdowns, { group }) };
    const { cells = [], untilMs = 0 } = this.#desk.book.seating ?? {};
    if (Date.now() < untilMs && (cells[place] ?? terms.group) !== terms.group) {
      throw new RangeError(`an election that may be open has place ${place} in another group, and a link for each could vote in both: use move`);
    }
    this.#desk.book.noteLink(serial, weight);
    return issuePass(formats[3], this.#desk.registrar, fromHex(this.#desk.networkId), terms);
  }

  /** @type {(members: Members, options?: Retrying) => Promise<void>} */
  async enlarge({ voters, votesMayShow }, options) {
    placesOf(voters);
    await this.#change(async (roll, open) => {
      if (votesMayShow !== true) checkCrowds(this.#present(roll, voters));
      if (voters.length < roll.size) return false;
      await this.#admit(roll, open, voters, options);
      return voters.length > roll.size && { size: voters.length };
    }, options, voters);
  }

  /**
   * Refuses a list that an open poll would not count in full, or in which weight could vote twice. Otherwise links go by it.
   * @type {(roll: Roll, open: OpenPoll[], list: Terms[], options?: Retrying) => Promise<void>}
   */
  async #admit(roll, open, list, options) {
    const { book } = this.#desk;
    const heaviest = book.admitted?.atLeast(list) ?? list;
    for (const poll of open) this.#checkRoom(roll, heaviest, poll);
    await book.stakes.admit(this.#view(roll, open, options), open, list);
    const untilMs = latestCloseOf(open.filter(({ spec }) => !spec.unweighted));
    book.admitted = new Admitted().with(heaviest, untilMs).with(list, untilMs);
    book.isWeightless = !hasWeights(heaviest);
    if (contestsAmong(open).length > 0) this.#noteSeats(roll, list, latestCloseOf(contestsAmong(open)));
  }

  /** @type {(roll: Roll, open: OpenPoll[], options?: Retrying) => import("./stakes.js").View} */
  #view(roll, open, options) {
    const { book, writer } = this.#desk;
    /** @type {Promise<Map<number, number>> | undefined} */
    let spent;
    return {
      roll, numberOf: (place) => this.numberOf(place), hasLeft: (serial) => roll.generations.get(serial) === withdrawn, own: book.ownLinks,
      castIn: ({ id }) => weightsCast(writer, id, options),
      spentIn: async ({ spec }) => (spec.electorate ? (spent ??= weightsSpent(writer, contestsAmong(open), options)) : new Map()),
      wasLaunchedWith: async ({ spec }, list) => {
        const nonce = (await detailsOf(writer, { requested: { spec } }, options)).election?.nonce;
        return nonce !== undefined && nonce === nonceWith(this.#desk.registrar, list, nonce);
      },
    };
  }

  /** Takes a list's cells for the places that have none yet. Any beyond the roll's size are of an enlargement that was not made. @type {(roll: Roll, list: Terms[], untilMs: number) => void} */
  #noteSeats(roll, list, untilMs) {
    const { book } = this.#desk;
    const last = Date.now() < Number(book.seating?.untilMs) ? book.seating : undefined;
    const cells = list.map((voter, place) => (place < roll.size ? last?.cells[place] : undefined) ?? cellIn(roll.breakdowns, voter));
    book.seating = { cells, untilMs: Math.max(untilMs, last?.untilMs ?? 0) };
  }

  /** Refuses a list that an open poll would not count in full. @type {(roll: Roll, list: Terms[], poll: OpenPoll) => void} */
  #checkRoom(roll, list, { id, spec }) {
    const electorsAmong = (/** @type {Terms[]} */ some) => admittedBy(this.#present(roll, some, Number(spec.rollRevision ?? 0)), roll.breakdowns, spec.electorate?.limits);
    const withFirstLinks = list.slice(0, roll.size).filter((_, place) => !roll.generations.get(this.numberOf(place)));
    const { isWeightless, leftOutOf } = this.#desk.book;
    const wasMeantTo = leftOutOf.has(id) || (!isWeightless && hasWeights(withFirstLinks));
    if (spec.unweighted && hasWeights(electorsAmong(list)) && !wasMeantTo) {
      throw new RangeError(`poll ${id} is open, and would count each member as 1 whatever their weight; wait for its close, and give a later poll a maxWeight`);
    }
    if (!fits(sizeOf(electorsAmong(list)), spec)) throw new RangeError(`poll ${id} is open, and has no room for so many more voters or so much more weight; wait for its close`);
  }

  /** @type {(place: number, options?: Retrying) => Promise<void>} */
  async replace(place, options) {
    const serial = this.numberOf(place);
    await this.#change((roll) => ({ generations: [{ serial, generation: nextGeneration(generationOf(roll, serial)) }] }), options);
  }

  /** @type {(place: number, untilMs: number, options?: Retrying) => Promise<void>} */
  async giveProxy(place, untilMs, options) {
    const [serial, proxiesEndMs] = [this.numberOf(place), await this.#checkedEnd(untilMs, options)];
    await this.#change((roll, open) => ({ generations: [{ serial, generation: nextGeneration(generationOf(roll, serial), true) }], ...newEnd(roll, open, proxiesEndMs) }), options);
  }

  /** @type {(untilMs: number, options?: Retrying) => Promise<void>} */
  async moveProxiesEnd(untilMs, options) {
    const proxiesEndMs = await this.#checkedEnd(untilMs, options);
    await this.#change((roll, open) => newEnd(roll, open, proxiesEndMs), options);
  }

  /** An edition before the fifth cannot even refuse such a write, so it would stay unsettled. @type {(untilMs: number, options?: Retrying) => Promise<number>} */
  async #checkedEnd(untilMs, options) {
    if (!(Number.isSafeInteger(untilMs) && untilMs > Date.now())) throw new RangeError("proxies need an end that has not passed, in milliseconds");
    const isTaken = this.#roll.proxiesEndMs || (await this.#desk.writer.read((call) => call("GetStatus", {}), options)).edition >= 5;
    if (!isTaken) throw new Refusal("InvalidJob", "this network takes no proxies until its keepers have finished their upgrade, so nothing was changed");
    return untilMs;
  }

  /** @type {(place: number, options?: Retrying) => Promise<void>} */
  async withdrawProxy(place, options) {
    const meant = this.numberOf(place);
    await this.#withdrawProxies((serial) => serial === meant, options);
  }

  /** @param {Retrying} [options] */
  endProxies(options) {
    return this.#withdrawProxies(() => true, options);
  }

  /** Finishes an endProxies of which one write was settled. It leaves any that were given since. @type {(roll: StandingRoll, revision: number, options?: Retrying) => Promise<void>} */
  static endProxiesUpTo(roll, revision, options) {
    return roll.#withdrawProxies((serial) => Number(roll.#roll.raisedAt.get(serial)) <= revision, options);
  }

  /** @type {(isMeant: (serial: number) => boolean, options?: Retrying) => Promise<void>} */
  async #withdrawProxies(isMeant, options) {
    for (let areMore = true, isBegun = false; areMore; isBegun = true) {
      await this.#change(({ generations }) => {
        const held = [...generations].filter(([serial, generation]) => isProxy(generation) && isMeant(serial)).sort(([a], [b]) => a - b);
        areMore = held.length > mostRaised;
        return held.length > 0 && { generations: held.slice(0, mostRaised).map(([serial, last]) => ({ serial, generation: nextGeneration(last, false) })), sequel: { endsProxies: areMore } };
      }, options).catch((error) => {
        if (isBegun && error instanceof Refusal) error.message = `some proxies are ended, and endProxies will end the rest: ${error.message}`;
        throw error;
      });
    }
  }

  givers() {
    const places = [...Array(this.size).keys()].filter((place) => this.#hasGiven(place));
    return { places, untilMs: places.length > 0 ? this.#roll.proxiesEndMs : undefined };
  }

  /** Drops what was admitted once there is none. @type {(options?: Retrying) => Promise<OpenPoll[]>} */
  async #unsealedPolls(options) {
    const unsealed = await this.#desk.openPolls(options);
    if (unsealed.length === 0) this.#desk.book.admitted = undefined;
    return unsealed;
  }

  /** @type {(options?: Retrying) => Promise<void>} */
  async #forgetClosed(options) {
    if (this.#desk.book.admitted?.holds) await this.#unsealedPolls(options);
  }

  /** @type {(roll: Roll, list: Terms[], plan: Record<string, any>) => void} */
  #noteWeighted(roll, list, plan) {
    const { book } = this.#desk;
    book.admitted = (book.admitted ?? new Admitted()).with(list, latestCloseFor(plan));
    book.stakes.noteLaunch({ rollRevision: roll.revision, closesMs: plan.closesMs }, list, latestCloseFor(plan));
  }

  /** A request may be submitted at any time once it is signed. @type {(roll: Roll, plan: RollPlan, options?: Retrying) => Promise<string>} */
  async #sign(roll, plan, options) {
    const { book, sign } = this.#desk;
    const whole = this.#planOn(roll, plan);
    await this.#forgetClosed(options);
    const request = await sign(whole, options);
    book.isWeightless &&= !hasWeights(plan.voters);
    if (!whole.unweighted) this.#noteWeighted(roll, plan.voters, plan);
    return request;
  }

  /** @type {(place: number, options?: Retrying) => Promise<void>} */
  async revoke(place, options) {
    const serial = this.numberOf(place);
    await this.#change(async (roll, open) => roll.generations.get(serial) !== withdrawn && {
      generations: [{ serial, generation: withdrawn }], unlessVotedIn: await this.#desk.book.stakes.guardOfLeaver(this.#view(roll, open, options), open, serial),
    }, options).catch((error) => {
      if (error.reason === "AlreadyVoted") error.message += ", in which others may have gained weight, so theirs could vote twice: revoke them after its close, and until then replace ends their link";
      throw error;
    });
  }

  /** @type {(place: number, group: Terms["group"], members: Members, options?: Retrying) => Promise<void>} */
  async move(place, group, { voters, votesMayShow }, options) {
    const [serial, list] = [this.numberOf(place), voters.map((voter, i) => (i === place ? { ...voter, group } : voter))];
    const [from, to] = [voters[place], list[place]].map((voter) => cellIn(this.#roll.breakdowns, voter));
    await this.#change(async (roll, open) => {
      const present = this.#members(roll, list);
      if (votesMayShow !== true) checkCrowds(present);
      this.#noteSeats(roll, voters, latestCloseOf(contestsAmong(open))); // so that a move which is refused seats nobody anew
      await this.#admit(roll, open, list, options);
      // The caller's list may be wrong about where they are now. They must not have voted in any contest that the new cell is not in.
      const others = contestsAmong(open).filter(({ spec }) => !meetsLimits(spec.electorate?.limits, roll.breakdowns, to)).map(({ id }) => id);
      const unlessVotedIn = [...new Set([...(await guardOfMove(this.#desk.writer, open, from, to, options)), ...others])];
      return { generations: [{ serial, generation: nextGeneration(generationOf(roll, serial)) }], unlessVotedIn };
    }, options, list, { place, cell: to });
  }

  /**
   * Plans a change together with the open contests' sizes, so that their turnout is right and they can still close early.
   * The list is the whole one as it will be, unless the change brings no contest more voters.
   * @type {(plan: (roll: Roll, open: OpenPoll[]) => Planned | Promise<Planned>, options?: Retrying, list?: Terms[], seat?: Seat) => Promise<void>}
   */
  async #change(plan, options, list, seat) {
    const { book } = this.#desk;
    const attempt = () => book.change(async (roll) => {
      const { unsealed, open } = await this.#pollsToPlanBy(Boolean(list), options);
      const change = await plan(roll, open);
      const sizes = this.#sizesAfter(roll, change ? rollAfter(roll, change) : roll, contestsAmong(open), list, seat);
      if (!change) return book.pay(sizes, options).then(() => false);
      if (change.generations) await this.#awaitSeals(unsealed, open, options);
      return { ...change, sequel: { ...change.sequel, sizes, seat } };
    }, options);
    await attempt().catch((error) => (error instanceof ExtendedMeanwhile ? attempt() : Promise.reject(error)));
  }

  /** A plan is void if a poll that it took for closed has been extended. @type {(unsealed: OpenPoll[], open: OpenPoll[], options?: Retrying) => Promise<void>} */
  async #awaitSeals(unsealed, open, options) {
    const extended = await awaitSeals(this.#desk.writer, unsealed, options);
    if (extended.every((id) => open.some((poll) => poll.id === id))) return;
    throw new ExtendedMeanwhile("TooEarly", "a poll that seemed closed has been extended, so the roll was not changed; try again");
  }

  /**
   * First waits for the seal of any weighted poll that has closed, if there is a new list. Until then weight can still vote in it,
   * and it may even be open, since this device's clock may be fast.
   * @type {(hasList: boolean, options?: Retrying) => Promise<{unsealed: OpenPoll[], open: OpenPoll[]}>}
   */
  async #pollsToPlanBy(hasList, options) {
    for (const awaited = new Set(); ; ) {
      const unsealed = await this.#unsealedPolls(options);
      const open = unsealed.filter(({ closesMs }) => Date.now() < closesMs);
      const closed = unsealed.find((poll) => !open.includes(poll) && !poll.spec.unweighted && !awaited.has(poll.id));
      if (!hasList || !closed) return { unsealed, open };
      awaited.add(closed.id);
      await this.#awaitSeals([closed], open, options);
    }
  }

  /** With no whole list, it only confirms the sizes that were right before. @type {(before: Roll, after: Roll, contests: OpenPoll[], list?: Terms[], seat?: Seat) => Sizes} */
  #sizesAfter(before, after, contests, list, seat) {
    const { owed, seating } = this.#desk.book;
    const lists = contests.length > 0 && list?.length === after.size ? [list.map((voter) => cellIn(after.breakdowns, voter))] : [];
    // The caller's list may lack a move that was made beside this one.
    if (lists.length > 0 && seating?.cells.length === after.size) lists.push(seating.cells.map((cell, place) => (place === seat?.place ? seat.cell : cell)));
    /** @type {Sizes} */
    const sizes = { revision: after.revision, voters: {}, mayFall: Boolean(seat) && lists.length > 0 };
    for (const { id, spec, counted } of contests) {
      const last = lastCount(spec, counted);
      const countIn = (/** @type {number[]} */ cells) => this.#present(before, cells, Number(spec.rollRevision ?? 0)).filter((cell) => meetsLimits(spec.electorate?.limits, after.breakdowns, cell)).length;
      const isKnown = lists.length > 0 || last.rollRevision === before.revision || (id in owed.voters && owed.revision === before.revision);
      if (isKnown && last.rollRevision !== after.revision) sizes.voters[id] = Math.max(sizes.mayFall ? 1 : (owed.voters[id] ?? 0), ...lists.map(countIn));
    }
    return sizes;
  }

  /** @type {(plan: ElectionPlan, options?: Retrying) => Promise<ElectionQuote>} */
  quoteElection(plan, options) {
    return this.#desk.book.following((roll) => this.#quoteContests(roll, contestPlans(plan, this.#members(roll, plan.voters), roll.breakdowns, newElectionNonce()).plans, options), options);
  }

  /** @type {(roll: Roll, plans: Record<string, any>[], options?: Retrying) => Promise<ElectionQuote>} */
  async #quoteContests(roll, plans, options) {
    const contests = await each(plans, (plan) => inContest(plan.title, async () => {
      const { fee, maxCharge } = await this.#desk.quote(planFor(roll, plan), options);
      return { title: plan.title, voters: plan.voters.length, fee: plan.fee ?? fee, maxCharge };
    }));
    return { fee: contests.reduce((total, { fee }) => total + fee, 0), maxCharge: contests.reduce((total, { maxCharge }) => total + maxCharge, 0), contests };
  }

  /** @type {(plan: ElectionPlan, launching: Launching & Retrying) => Promise<{polls: number[]}>} */
  async createElection(plan, { saved, save, ...options } = /** @type {any} */ ({})) {
    if (typeof save !== "function") throw new TypeError("an election takes many payments, so it needs a function that will save them: see Launching");
    const { book, writer, quote, sign, submit } = this.#desk;
    const journal = openJournal(saved);
    if (!saved) journal.nonce = nonceWith(this.#desk.registrar, plan.voters ?? [], journal.nonce);
    return book.following(async (roll) => {
      const { digest, plans } = contestPlans(plan, this.#members(roll, plan.voters), roll.breakdowns, journal.nonce);
      if (Object.keys(journal.requests).length === 0) await this.#checkWhole(roll, plans, options);
      else if (digest !== journal.digest) throw new RangeError("this is not the election whose launch was begun");
      journal.digest = digest;
      this.#noteLaunch(roll, plan.voters, plans);
      const polls = await payForContests(plans, journal, {
        quote: (asked) => quote(planFor(roll, asked), options),
        sign: (asked, nonce) => sign(planFor(roll, asked), options, nonce),
        submit: (request) => submit(request, options),
        opening: (id) => openingOf(writer, id, options),
      }, save);
      for (const [place, id] of polls.entries()) if (leavesWeightsOut(plans[place])) book.leftOutOf.add(id);
      return { polls };
    }, options);
  }

  /** Also gives what would keep a place from being struck off. @param {number} election @param {Retrying} [options] */
  async #forPaper(election, options) {
    const records = (await findElection(this.#desk.writer, election, options))?.records;
    if (Number(records?.find(Boolean)?.requested.spec.roll) !== this.id) throw new Refusal("NotFound", `poll ${election} is not part of an election of this roll`);
    const ended = await endedOf(this.#desk.writer, records ?? [], options);
    const rolls = await rollsAtClose(this.#desk.writer, ended.contests, options);
    await this.#desk.book.following(async (roll) => roll, options); // which then has every place
    const wasMember = (/** @type {number} */ place) => rolls.map((roll) => isMember(roll, this.numberOf(place)));
    /** @param {number} place */
    const refusalOf = (place) => {
      if (ended.online.has(this.numberOf(place))) return new Refusal("AlreadyVoted", `the member at place ${place} voted online, so their paper must be set aside`);
      return wasMember(place).includes(true) ? undefined : notAMember(place);
    };
    /** @type {(place: number, lists: Pick<Paper, "voters" | "votersAt">) => import("./sender.js").Sender} */
    const senderAt = (place, { voters, votersAt = {} }) => ({
      serial: this.numberOf(place),
      standings: wasMember(place).map((was, i) => {
        const voter = (votersAt[ended.contests[i].id] ?? voters)[place];
        if (was && !voter) throw new RangeError(`the list has no place ${place}`);
        return was ? { cell: cellIn(this.#roll.breakdowns, voter), weight: voter.weight ?? 1 } : undefined;
      }),
    });
    return { ended, refusalOf, wasMember, senderAt };
  }

  /** @type {(election: number, senders: number[], options?: Retrying) => Promise<{struckOff: number[], setAside: number[]}>} */
  async sortPaper(election, senders, options) {
    checkOnceEach(senders);
    const { refusalOf, wasMember } = await this.#forPaper(election, options);
    const struckOff = senders.filter((place) => !refusalOf(place));
    const partly = struckOff.find((place) => wasMember(place).includes(false));
    if (partly !== undefined) throw new Refusal("NotAllowed", `place ${partly} had a member at only some contests' closes, so its paper may count in only those: use sortPaperByContest`);
    return { struckOff, setAside: senders.filter(refusalOf) };
  }

  /** @type {(election: number, senders: number[], lists: Pick<Paper, "voters" | "votersAt">, options?: Retrying) => Promise<Map<number, number[]>>} */
  async sortPaperByContest(election, senders, lists, options) {
    checkOnceEach(senders);
    const { ended, refusalOf, senderAt } = await this.#forPaper(election, options);
    const polls = new Map();
    for (const place of senders) {
      const contests = refusalOf(place) ? [] : countsIn(senderAt(place, lists), ended.contests);
      if (contests.length > 0) polls.set(place, contests.map(({ id }) => Number(id)));
    }
    return polls;
  }

  /** @type {(election: number, paper: Paper, options?: Retrying) => Promise<string>} */
  async signPaper(election, paper, options) {
    const { ended, refusalOf, senderAt } = await this.#forPaper(election, options);
    const senders = paper.struckOff.map((place) => {
      const refusal = refusalOf(place) ?? (missedEveryClose(senderAt(place, paper), ended.contests) && notAMember(place));
      if (refusal) throw refusal;
      return senderAt(place, paper);
    });
    return signPaper(this.#desk.registrar, senders, paper.counts, ended);
  }

  /** Refuses an election of which only a part would be launched, as far as that can be known. @type {(roll: Roll, plans: Record<string, any>[], options?: Retrying) => Promise<void>} */
  async #checkWhole(roll, plans, options) {
    const { fee, maxCharge } = await this.#quoteContests(roll, plans, options);
    const balance = await this.#desk.balance(options);
    if (balance < fee + maxCharge) throw new Refusal("InsufficientFunds", `the election costs ${fee + maxCharge} and the account holds ${balance}, so no contest was paid for`);
    await this.#forgetClosed(options);
  }

  /** @type {(roll: Roll, list: Terms[], plans: Record<string, any>[]) => void} */
  #noteLaunch(roll, list, plans) {
    const { book } = this.#desk;
    book.isWeightless &&= !hasWeights(list);
    this.#noteSeats(roll, list, Math.max(...plans.map(latestCloseFor)));
    for (const plan of plans.filter((plan) => !planFor(roll, plan).unweighted)) this.#noteWeighted(roll, list, plan);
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

  /** Leaves out those who had been revoked by a revision. @type {<T>(roll: Roll, voters: T[], revision?: number) => T[]} */
  #present({ generations, raisedAt, size }, voters, revision = Infinity) {
    const hadLeft = (/** @type {number} */ serial) => generations.get(serial) === withdrawn && Number(raisedAt.get(serial)) <= revision;
    return generations.size === 0 ? voters : voters.filter((_, place) => place >= size || !hadLeft(this.numberOf(place)));
  }

  /** The present ones, of a whole list. @type {(roll: Roll, voters: Terms[]) => Terms[]} */
  #members(roll, voters) {
    if (voters?.length !== roll.size) throw new RangeError(`a poll of this roll needs all its ${roll.size} places, as voters`);
    return this.#present(roll, voters);
  }

  /** @type {(roll: Roll, plan: RollPlan) => Record<string, unknown>} */
  #planOn(roll, plan) {
    return planFor(roll, { ...plan, voters: this.#members(roll, plan.voters) });
  }
}

/** @param {OpenPoll[]} polls */
const contestsAmong = (polls) => polls.filter(({ spec }) => spec.electorate);

/** @param {OpenPoll[]} polls */
const latestCloseOf = (polls) => Math.max(0, ...polls.map(({ spec }) => Number(spec.latestCloseMs ?? spec.closesMs)));

/** @param {any} plan */
const latestCloseFor = (plan) => Number(plan.latestCloseMs ?? defaultLatestClose(plan));

/** That is so of a transferable vote too, which can count no weights. @param {Record<string, any>} plan */
const leavesWeightsOut = ({ unweighted, questions = [] }) => unweighted === true || questions.some((/** @type {{kind?: string}} */ { kind }) => kind === "stv");

/** The plan's voters are those who may vote in it. @type {(roll: Roll, plan: Record<string, any>) => Record<string, unknown>} */
function planFor(roll, { rollHasWeights, ...plan }) {
  if ("weightDecimals" in plan) throw new RangeError("weights on a standing roll have no decimals");
  // An election's cap on weight is for its other contests.
  if (plan.unweighted === true) Object.assign(plan, { maxWeight: undefined, voters: plan.voters.map((/** @type {Terms} */ voter) => ({ ...voter, weight: 1 })) });
  /** @type {Terms[]} */
  const voters = plan.voters;
  const spare = standingSpareOf(voters.length, roll.size);
  const maxVoters = plan.maxVoters ?? voters.length + spare;
  const isGrouped = voters.some(({ group }) => group !== undefined);
  if (plan.partOf && (plan.minBallots ?? minBallotsOf(voters.length)) > voters.length) {
    throw new RangeError(`it is too small for its minimum: it needs ${plan.minBallots ?? minBallotsOf(voters.length)} ballots (minBallots), and its voters number ${voters.length}`);
  }
  return {
    ...plan, rollSize: voters.length, roll: roll.id, rollRevision: roll.revision, registrar: roll.registrar, breakdowns: roll.breakdowns,
    spare, unweighted: leavesWeightsOut(plan) || (!(rollHasWeights ?? hasWeights(voters)) && (plan.maxWeight ?? maxVoters) === maxVoters),
    ...(!isGrouped && { usedBreakdowns: [], groupMinimum: 0 }),
  };
}

/** @type {(roll: Roll, serial: number) => number} */
function generationOf({ generations }, serial) {
  if (generations.get(serial) === withdrawn) throw new RangeError("this member has been revoked for good");
  return generations.get(serial) ?? 0;
}

/** @type {(roll: Roll, open: OpenPoll[], proxiesEndMs: number) => {proxiesEndMs: number}} */
function newEnd(roll, open, proxiesEndMs) {
  const cut = [...roll.generations.values()].some(isProxy) && open.find(({ closesMs }) => endsProxiesWithin(roll.proxiesEndMs ?? 0, proxiesEndMs, closesMs));
  if (cut) throw new Refusal("InvalidJob", `the proxies would end before poll ${cut.id} closes, and then neither holders nor givers could vote in it; give a later end, or call endProxies`);
  return { proxiesEndMs };
}
