// The votes that a link holds for other members. Each is a pass like the holder's own, and gets a booth of its own
// in every poll. So one screen casts them all just as it casts an election's contests.

import { readPass } from "../../module/quorumglass.js";
import { say } from "../common/say.js";
import { Programmes } from "./programmes.js";
import { Drawer } from "./storage.js";

/** @import { Contest, Election, Network, Poll, Voter } from "../../module/quorumglass.js" */

/** @typedef {{voter: Voter, pass: string, name: string, isWithdrawn?: boolean}} Giver */
/** @typedef {Contest & {whose?: () => string, giver?: Giver, isAlone?: boolean}} Vote is one member's, in a contest or in a poll that stands alone. */
/** @typedef {Pick<Election, "title" | "description"> & {contests: Vote[]}} Sitting is all that one screen casts. */

export class Proxies {
  #network;
  #holder;
  #person;
  /** @type {Giver[]} */
  #givers = [];

  /**
   * @param {Network} network
   * @param {Voter} holder
   * @param {string} ownPass
   * @param {{pass: string, name: string}[]} held
   * @param {import("./holder.js").Holder} person
   */
  constructor(network, holder, ownPass, held, person) {
    this.#network = network;
    this.#holder = { voter: holder, pass: ownPass };
    this.#person = person;
    for (const { pass, name } of held) {
      const voter = readPass(pass);
      const isNew = voter.poll === holder.poll && voter.serial !== holder.serial && !this.#givers.some((giver) => giver.voter.serial === voter.serial);
      if (isNew) this.#givers.push({ voter, pass, name });
    }
    this.programme = new Programmes(network, () => [this.#holder, ...this.#inForce]);
    person.showProxies(() => this.#inForce.map(nameOf), () => this.#givers.filter(({ isWithdrawn }) => isWithdrawn).map(nameOf));
  }

  get #inForce() {
    return this.#givers.filter(({ isWithdrawn }) => !isWithdrawn);
  }

  get areHeld() {
    return this.#inForce.length > 0;
  }

  /**
   * Finds those that have been withdrawn since the link was made, which then get no more booths, and any that the link lacks.
   * Reports whether the holder's own pass is withdrawn.
   * @param {import("../../module/quorumglass.js").Retrying} [options]
   */
  async check(options) {
    const standing = await this.#network.standingOf([this.#holder, ...this.#inForce].map(({ pass }) => pass), options).catch(() => undefined);
    if (!standing) return false;
    for (const giver of this.#givers) giver.isWithdrawn ||= standing.withdrawn.includes(giver.pass);
    this.#person.showOtherProxies(standing.otherProxies.map(({ serial, generation }) => `${serial}/${generation}`));
    return standing.withdrawn.includes(this.#holder.pass);
  }

  /** Whether this device has a receipt in a poll, for each of the link's votes in it. The holder's own comes first. @param {number} poll */
  receiptsIn(poll) {
    return this.programme.membersIn(poll).map(({ voter }) => new Drawer(this.#network, { ...voter, poll }).hasVoted());
  }

  /**
   * A giver may have other polls and contests than the holder, who may have none.
   * @type {(poll: Poll, election: Election | undefined) => Sitting}
   */
  sittingOf(poll, election) {
    const whose = (/** @type {Giver} */ giver) => ({ giver, whose: () => say("proxy.for", { name: nameOf(giver) }) });
    const own = { whose: () => [say("proxy.own"), this.#person.name].filter(Boolean).join(": ") };
    const votes = [{ member: this.#holder, more: own }, ...this.#inForce.map((giver) => ({ member: giver, more: whose(giver) }))];
    if (!election) {
      const admitted = votes.filter(({ member }) => poll.admits(member.voter));
      const contests = (admitted.length > 0 ? admitted : votes).map(({ more }, place) => ({ ...more, place, title: poll.title, poll, isAlone: true }));
      return { title: poll.title, description: poll.description, contests };
    }
    const all = votes.flatMap(({ member, more }) => (this.programme.of(member).partOf(election)?.contests ?? []).map((contest) => ({ contest, more })));
    // A contest's poll may be found later.
    const contests = all.map(({ contest, more }, place) => ({ ...more, place, title: contest.title, get poll() { return contest.poll; } }));
    return { title: election.title, description: election.description, contests };
  }
}

/** @param {Giver} giver */
const nameOf = ({ name, voter }) => name || say("holder.number", { serial: String(voter.serial) });
