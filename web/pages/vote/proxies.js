// The votes that a link holds for other members. Each is a pass like the holder's own, and gets a booth of its own
// in every poll. So one screen casts them all just as it casts an election's contests.

import { readPass } from "../../module/quorumglass.js";
import { say } from "../common/say.js";
import { Drawer } from "./storage.js";

/** @import { AgendaItem, Contest, Election, Network, Poll, Voter } from "../../module/quorumglass.js" */

/** @typedef {{voter: Voter, pass: string, name: string, programme: ReturnType<Network["programme"]>, isWithdrawn?: boolean}} Giver */
/** @typedef {Contest & {whose?: () => string, giver?: Giver, isAlone?: boolean}} Vote is one member's, in a contest or in a poll that stands alone. */
/** @typedef {Pick<Election, "title" | "description"> & {contests: Vote[]}} Sitting is all that one screen casts. */

export class Proxies {
  #network;
  #person;
  /** @type {Giver[]} */
  #givers = [];

  /**
   * @param {Network} network
   * @param {Voter} holder
   * @param {{pass: string, name: string}[]} held
   * @param {import("./holder.js").Holder} person
   */
  constructor(network, holder, held, person) {
    this.#network = network;
    this.#person = person;
    for (const { pass, name } of held) {
      const voter = readPass(pass);
      const isNew = voter.poll === holder.poll && voter.serial !== holder.serial && !this.#givers.some((giver) => giver.voter.serial === voter.serial);
      if (isNew) this.#givers.push({ voter, pass, name, programme: network.programme(pass) });
    }
    person.showProxies(() => this.#inForce.map(nameOf));
  }

  get #inForce() {
    return this.#givers.filter(({ isWithdrawn }) => !isWithdrawn);
  }

  get areHeld() {
    return this.#inForce.length > 0;
  }

  /** Finds those that have been withdrawn since the link was made, which then get no more booths. */
  async check() {
    await Promise.all(this.#inForce.map(async (giver) => {
      if (await this.#network.isWithdrawn(giver.pass).catch(() => false)) giver.isWithdrawn = true;
    }));
  }

  /** Whether a poll that stands alone awaits any of them. @param {number} poll */
  areDueIn(poll) {
    return this.#inForce.some(({ voter }) => !new Drawer(this.#network, { ...voter, poll }).hasVoted());
  }

  /**
   * In an election a giver may have other contests than the holder.
   * @type {(poll: Poll, election: Election | undefined, listed: AgendaItem[]) => Promise<Sitting>}
   */
  async sittingOf(poll, election, listed) {
    const givers = this.#inForce;
    const whose = (/** @type {Giver} */ giver) => ({ giver, whose: () => say("proxy.for", { name: nameOf(giver) }) });
    const own = { whose: () => [say("proxy.own"), this.#person.name].filter(Boolean).join(": ") };
    if (!election) {
      return { title: poll.title, description: poll.description, contests: [own, ...givers.map(whose)].map((more, place) => ({ ...more, place, title: poll.title, poll, isAlone: true })) };
    }
    const theirs = await Promise.all(givers.map(async (giver) => {
      await giver.programme.learn(listed, listed);
      const same = giver.programme.sort(listed).entries.map((entry) => giver.programme.electionOf(entry.id)).find((other) => other?.id === election.id);
      return (same?.contests ?? []).map((contest) => ({ contest, more: whose(giver) }));
    }));
    const all = [...election.contests.map((contest) => ({ contest, more: own })), ...theirs.flat()];
    // A contest's poll may be found later.
    const contests = all.map(({ contest, more }, place) => ({ ...more, place, title: contest.title, get poll() { return contest.poll; } }));
    return { title: election.title, description: election.description, contests };
  }
}

/** @param {Giver} giver */
const nameOf = ({ name, voter }) => name || say("holder.number", { serial: String(voter.serial) });
