// One link's way through the polls of a standing roll. Each has a booth, which the hall opens when that disturbs nobody.

import { Booth } from "./booth.js";
import { setHall } from "./frame.js";
import { agenda } from "./meeting.js";
import { followWhileShown } from "./news.js";
import { addressOf, Drawer, forgetPass, offeredPolls, rememberOffered, stateAt, withPastPolls } from "./storage.js";

/** @import { AgendaItem, Network, Poll, Voter } from "../../module/quorumglass.js" */

/** A list comes at least this often. */
const longestTimerMs = 60_000;

export class Hall {
  #network;
  #holder;
  #pass;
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
   */
  constructor(network, holder, pass) {
    this.#network = network;
    this.#holder = holder;
    this.#pass = pass;
  }

  /**
   * @param {Poll} [poll] the one that the address names, if any
   * @param {boolean} [isRevisited]
   */
  async enter(poll, isRevisited) {
    if (poll) this.#open(poll.id, { poll, isRevisited });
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
    });
  }

  /**
   * Takes a voter who is not busy to a poll that has opened, or to the list if several have.
   * @param {boolean} [isLive] whether such a poll has opened only now
   */
  #offer(isLive) {
    const voting = (this.#items ?? []).filter(({ stage }) => stage === "Voting");
    const fresh = this.#due().filter(({ id }) => !this.#offered.has(id));
    if (fresh.some((item) => !this.#booth?.isBusy || (isLive && this.#booth.yieldsTo(item)))) {
      this.#booth?.leave();
      this.#booth = undefined;
      this.#note(fresh.map(({ id }) => id));
      history.replaceState(stateAt(0), "", this.#addressOf(fresh.length === 1 ? fresh[0].id : this.#holder.poll));
      if (fresh.length === 1) this.#open(fresh[0].id, { isNew: isLive });
    }
    this.#draw();
    clearTimeout(this.#nextOpening);
    const waitMs = Math.min(...voting.map(({ opensMs }) => opensMs - Date.now()).filter((ms) => ms > 0));
    if (waitMs < longestTimerMs) this.#nextOpening = setTimeout(() => this.#offer(true), waitMs);
  }

  /** @type {(id: number, known: {poll?: Poll, isNew?: boolean, isRevisited?: boolean}) => void} */
  #open(id, known) {
    this.#note([id]);
    this.#boothPoll = id;
    this.#booth = new Booth(this.#network, { ...this.#holder, poll: id }, this.#pass, { ...known, isInHall: true });
    this.#booth.enter();
  }

  /** The polls that await this link's vote. */
  #due() {
    return (this.#items ?? []).filter(({ id, stage, opensMs }) => !this.#isWithdrawn && stage === "Voting" && opensMs <= Date.now() && !this.#hasVoted(id));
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
    const leave = () => {
      forgetPass();
      location.replace("/vote");
    };
    agenda(this.#items?.map((item) => ({ ...item, address: this.#addressOf(item.id), hasVoted: this.#hasVoted(item.id) })), leave);
  }
}
