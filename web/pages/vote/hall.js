// One link's way through the polls of a standing roll. Each has a booth, which the hall opens when that disturbs nobody.

import { Booth } from "./booth.js";
import { checkClock, now } from "./clock.js";
import { isBusySending, setHall } from "./frame.js";
import { agenda } from "./meeting.js";
import { followWhileShown } from "./news.js";
import { opening } from "./screens.js";
import { addressOf, Drawer, offeredPolls, rememberOffered, stateAt, withPastPolls } from "./storage.js";

/** @import { AgendaItem, Network, Poll, Voter } from "../../module/quorumglass.js" */

/** A list comes at least this often. */
const longestTimerMs = 60_000;

export class Hall {
  #network;
  #holder;
  #pass;
  #person;
  /** @type {AgendaItem[] | undefined} */
  #items;
  /** The polls that this tab has shown, or listed as open. None takes over the page twice. @type {Set<number>} */
  #offered = new Set(offeredPolls());
  /** @type {Booth | undefined} Without one, the list is shown. */
  #booth;
  #boothPoll = 0;
  #isCutOff = false;
  /** @type {boolean | undefined} Set once it has been asked. */
  #isWithdrawn;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #nextOpening;

  /**
   * @param {Network} network
   * @param {Voter} holder as the pass has it, with the roll's number for the poll's
   * @param {string} pass
   * @param {import("./holder.js").Holder} person
   */
  constructor(network, holder, pass, person) {
    this.#network = network;
    this.#holder = holder;
    this.#pass = pass;
    this.#person = person;
  }

  /** @param {Poll} [poll] the one that the address names, if any */
  async enter(poll) {
    if (poll) this.#open(poll.id, { poll });
    this.#draw();
    const onRetry = () => {
      this.#isCutOff = true;
      this.#draw();
    };
    await followWhileShown(this.#network, this.#holder.poll, { onRetry }, (items) => {
      const isLive = Boolean(this.#items);
      [this.#items, this.#isCutOff] = [withPastPolls(this.#network, this.#holder.poll, items), false];
      this.#booth?.hear(items);
      this.#offer(isLive);
      if (items.some(({ stage, opensMs }) => stage === "Voting" && opensMs > 0)) checkClock().then(() => this.#offer(isLive));
    });
  }

  /**
   * Follows the address to the list or one of its polls, and reports whether it is such a one. A ballot that only this page has stays in view.
   * @param {{poll: number, serial: number} | null} voter
   */
  goTo(voter) {
    const isList = voter?.poll === this.#holder.poll;
    if (voter?.serial !== this.#holder.serial || !(isList || this.#items?.some(({ id }) => id === voter.poll))) return false;
    if (isBusySending() && this.#booth?.hasUnsavedBallot) {
      history.replaceState(stateAt(0), "", this.#addressOf(this.#boothPoll));
      return true;
    }
    this.#leaveBooth();
    history.replaceState(stateAt(history.state?.step), "");
    if (!isList) {
      this.#person.askIfShared();
      this.#open(voter.poll, {});
    }
    this.#offer();
    return true;
  }

  #leaveBooth() {
    this.#booth?.leave();
    this.#booth = undefined;
  }

  /**
   * Takes a voter who is not busy to a poll that has opened, or to the list if several have.
   * @param {boolean} [isLive] whether such a poll has opened only now
   */
  #offer(isLive) {
    const voting = (this.#items ?? []).filter(({ stage }) => stage === "Voting");
    const fresh = this.#due().filter(({ id }) => !this.#offered.has(id));
    if (fresh.some((item) => !this.#booth?.isBusy || (isLive && this.#booth.yieldsTo(item)))) {
      this.#leaveBooth();
      if (isLive) this.#person.askIfShared();
      this.#note(fresh.map(({ id }) => id));
      history.replaceState(stateAt(0), "", this.#addressOf(fresh.length === 1 ? fresh[0].id : this.#holder.poll));
      if (fresh.length === 1) this.#open(fresh[0].id, { isNew: isLive });
    }
    this.#draw();
    clearTimeout(this.#nextOpening);
    const waitMs = Math.min(...voting.map(({ opensMs }) => opensMs - now()).filter((ms) => ms > 0));
    if (waitMs < longestTimerMs) this.#nextOpening = setTimeout(() => this.#offer(true), waitMs);
  }

  /** @type {(id: number, known: {poll?: Poll, isNew?: boolean}) => void} */
  #open(id, known) {
    this.#note([id]);
    this.#boothPoll = id;
    const onWithdrawn = () => {
      this.#isWithdrawn = true;
      this.#draw();
    };
    this.#booth = new Booth(this.#network, { ...this.#holder, poll: id }, this.#pass, { ...known, isInHall: true, onWithdrawn });
    opening(); // the last poll's screen must not stay, with its buttons dead
    this.#booth.enter();
  }

  /** The polls that await this link's vote. */
  #due() {
    return (this.#items ?? []).filter(({ id, stage, opensMs }) => !this.#isWithdrawn && stage === "Voting" && opensMs <= now() && !this.#hasVoted(id));
  }

  /** A booth learns this from its poll. The list has only the roll to go by. */
  async #checkLink() {
    if (this.#isWithdrawn !== undefined) return;
    this.#isWithdrawn = false;
    this.#isWithdrawn = await this.#network.isWithdrawn(this.#pass).catch(() => false);
    this.#draw();
  }

  /** @param {number[]} ids */
  #note(ids) {
    for (const id of ids) this.#offered.add(id);
    rememberOffered([...this.#offered]);
  }

  /** @param {number} poll */
  #hasVoted(poll) {
    const { receipt, ballot } = new Drawer(this.#network, { ...this.#holder, poll }).read();
    return Boolean(receipt) && !ballot;
  }

  /** @param {number} poll */
  #addressOf(poll) {
    return addressOf({ ...this.#holder, poll });
  }

  #draw() {
    const due = this.#due().filter(({ id }) => this.#booth && id !== this.#boothPoll).map((item) => ({ ...item, address: this.#addressOf(item.id) }));
    setHall({ address: this.#booth && this.#addressOf(this.#holder.poll), due, isCutOff: this.#isCutOff, isWithdrawn: this.#isWithdrawn });
    if (this.#booth) return;
    this.#checkLink();
    agenda(this.#items?.map((item) => ({ ...item, address: this.#addressOf(item.id), hasVoted: this.#hasVoted(item.id) })), () => this.#person.leave());
  }
}
