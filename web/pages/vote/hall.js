// One link's way through the polls of a standing roll. Each has a booth, which the hall opens when that disturbs nobody.

import { Booth } from "./booth.js";
import { setHall } from "./frame.js";
import { agenda } from "./meeting.js";
import { followWhileShown } from "./news.js";
import { addressOf, Drawer, forgetPass, offeredPolls, rememberOffered, withPastPolls } from "./storage.js";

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
  #isCutOff = false;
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
    });
  }

  /**
   * Takes a voter who is not busy to a poll that has opened, or to the list if several have.
   * @param {boolean} [isLive] whether such a poll has opened only now
   */
  #offer(isLive) {
    const voting = (this.#items ?? []).filter(({ stage }) => stage === "Voting");
    const fresh = voting.filter(({ id, opensMs }) => opensMs <= Date.now() && !this.#offered.has(id) && !this.#hasVoted(id));
    if (fresh.length > 0 && !this.#booth?.isBusy) {
      this.#booth?.leave();
      this.#booth = undefined;
      this.#note(fresh.map(({ id }) => id));
      history.replaceState(null, "", this.#addressOf(fresh.length === 1 ? fresh[0].id : this.#holder.poll));
      if (fresh.length === 1) this.#open(fresh[0].id, { isNew: isLive });
    }
    this.#draw();
    clearTimeout(this.#nextOpening);
    const waitMs = Math.min(...voting.map(({ opensMs }) => opensMs - Date.now()).filter((ms) => ms > 0));
    if (waitMs < longestTimerMs) this.#nextOpening = setTimeout(() => this.#offer(true), waitMs);
  }

  /** @type {(id: number, known: {poll?: Poll, isNew?: boolean}) => void} */
  #open(id, known) {
    this.#note([id]);
    this.#booth = new Booth(this.#network, { ...this.#holder, poll: id }, this.#pass, { ...known, isInHall: true });
    this.#booth.enter();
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
    setHall({ address: this.#booth && this.#addressOf(this.#holder.poll), isCutOff: this.#isCutOff });
    if (this.#booth) return;
    const leave = () => {
      forgetPass();
      location.replace("/vote");
    };
    agenda(this.#items?.map((item) => ({ ...item, address: this.#addressOf(item.id), hasVoted: this.#hasVoted(item.id) })), leave);
  }
}
