// Decides whom to ask, and when, among peers of which any may be slow or dead. It has
// no I/O or clock. Its one rule: while fewer peers than are wanted have answered or can
// still be counted on, ask the next. One that has failed goes to the back of the queue.

const leastPauseMs = 50;
/** When all peers fail, each is tried about once in this time. */
const longestRoundMs = 2000;

/** Returns the earliest of the times that are after now, or Infinity. */
export function sooner(now, ...times) {
  return Math.min(...times.filter((time) => time > now));
}

export class Race {
  #queue;
  #longestPause;
  #firstFailure;
  #retryAt = -Infinity;

  /** The peers are asked in this order. */
  constructor(peers) {
    this.#queue = peers.map((peer) => ({ peer, state: "untried" }));
    this.#longestPause = Math.floor(longestRoundMs / peers.length);
  }

  /** Returns a peer that must be asked now, if there is one, and counts on it for a while. An untried one must be ready. */
  next(now, wanted, patience, isReady = () => true) {
    if (this.countedOn(now) >= wanted) return undefined;
    const untried = this.#queue.find(({ peer, state }) => state === "untried" && isReady(peer));
    const runner = untried ?? this.#queue.find(({ state }) => state === "failed" && now >= this.#retryAt);
    if (runner) this.asked(runner.peer, now + patience);
    return runner?.peer;
  }

  /** Returns when next may have a peer, if nothing happens before then. */
  wake(now) {
    return sooner(now, ...this.#queue.map(({ state, until }) => ({ asked: until, failed: this.#retryAt })[state]));
  }

  asked(peer, until) {
    this.#set(peer, { state: "asked", until });
  }

  answered(peer) {
    this.#set(peer, { state: "answered" });
  }

  /** The pause that follows grows with the outage: a short one is soon seen to end, and a long one is not made worse. */
  failed(peer, now) {
    if (!this.#queue.some((runner) => runner.peer === peer)) return;
    this.drop(peer);
    this.#queue.push({ peer, state: "failed" });
    this.#firstFailure ??= now;
    this.#retryAt = now + Math.min(leastPauseMs + Math.floor((now - this.#firstFailure) / 4), this.#longestPause);
  }

  drop(peer) {
    this.#queue = this.#queue.filter((runner) => runner.peer !== peer);
  }

  /** How many peers have not been dropped. */
  get left() {
    return this.#queue.length;
  }

  has(state) {
    return this.#queue.some((runner) => runner.state === state);
  }

  countedOn(now) {
    return this.#queue.filter(({ state, until }) => state === "answered" || (state === "asked" && now < until)).length;
  }

  #set(peer, change) {
    Object.assign(this.#queue.find((runner) => runner.peer === peer) ?? {}, change);
  }
}
