// One poll's latest proved record. A gateway's list only says when to fetch another.

import { isLaterThan } from "../../module/records.js";
import { Refusal } from "../../module/refusal.js";

/** @import { AgendaItem, Network, Poll, Result } from "../../module/quorumglass.js" */
/** @typedef {{wantsResult?: boolean, isAnswering(): boolean, onNews(news: {poll: Poll, result?: Result, isCounting: boolean, isLocked: boolean}, hasJustEnded: boolean): void}} Listener */

/** @param {AgendaItem} poll */
const hasEnded = ({ stage }) => stage === "Complete" || stage === "Failed";

export class Tracker {
  #network;
  #listener;
  /** @type {Result | undefined} */
  #result;
  /** @type {AgendaItem[] | undefined} A list that has yet to be acted on. */
  #unheeded;
  #isFetching = false;
  /** On a gateway's word. */
  #isCounting = false;
  #isLocked = false;
  /** A gateway that has shown an old record is not asked first again. */
  #turn = 0;

  /**
   * @param {Network} network
   * @param {Poll} poll
   * @param {Listener} listener
   */
  constructor(network, poll, listener) {
    this.#network = network;
    this.#listener = listener;
    this.poll = poll;
    /** The poll as it was while it took ballots. It is for the network to refuse a late one. */
    this.opened = poll;
    if (poll.stage === "Complete") queueMicrotask(() => this.hear([]));
  }

  /** Ignores a record that is no later than the last, and reports whether this one was. @param {Poll} next */
  take(next) {
    const isLater = isLaterThan(next, this.poll);
    if (isLater) this.poll = next;
    if (isLater && next.stage === "Voting") this.opened = next;
    this.#listener.onNews({ poll: this.poll, result: this.#result, isLocked: this.#isLocked, isCounting: this.#isCounting || this.poll.stage === "Complete" }, isLater && hasEnded(next));
    return isLater;
  }

  /** @param {AgendaItem[]} items */
  async hear(items) {
    this.#unheeded = items;
    if (this.#isFetching) return;
    this.#isFetching = true;
    while (this.#unheeded) {
      const said = this.#unheeded.find(({ id }) => id === this.poll.id);
      this.#unheeded = undefined;
      await this.#catchUp(said).catch(() => this.#turn++); // the next list tries again
    }
    this.#isFetching = false;
  }

  async #fetchResult() {
    try {
      return await this.#network.result(this.poll.id);
    } catch (error) {
      this.#isLocked = error instanceof Refusal && error.reason === "Locked";
      if (!this.#isLocked) throw error;
      return undefined;
    }
  }

  /** @param {AgendaItem} [said] */
  async #catchUp(said) {
    const { id, stage, closesMs } = this.poll;
    this.#isCounting = said?.stage === "Decrypting";
    // Each record is fetched by a whole room at once, and one who has voted needs only the last.
    const isWanted = !said || hasEnded(said) || this.#listener.isAnswering();
    const isBehind = isWanted && !hasEnded(this.poll) && (said?.stage !== stage || said.closesMs !== closesMs);
    if (isBehind && !this.take(await this.#network.poll(id, { turn: this.#turn }))) this.#turn++;
    if (this.poll.stage === "Complete" && this.#listener.wantsResult) this.#result ??= await this.#fetchResult();
    this.take(this.poll); // the time alone can be news, as when the poll opens
  }
}
