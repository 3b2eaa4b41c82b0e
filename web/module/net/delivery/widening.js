// When a voter tries one more gateway. A slow network looks like many failed gateways,
// and if each voter of a crowd went on to them all, it would never be quick again.
// So while there is time, a voter waits at two. Near the close a ticket matters more, and two liars could feign a crowd.

/** @typedef {import("./standing.js").Standing} Standing */

/** At how many gateways a voter waits before the timer applies. */
const freePlaces = 2;
/** The timer is at most the first unless that many are answering. It is then the second, or the third once freelyTried are tried. */
const [silentWaitMs, answeredWaitMs, settledWaitMs] = [30_000, 50_000, 120_000];
/** At how many gateways a voter may wait before they are slow to try more, even in a hurry. */
const freelyTried = 4;
/** Bounds what a crowd adds to that, for each of them. */
const longestSpacingMs = 8000;
/** Takes a voter to the most gateways that a poll can have within the last 30 s. */
const catchUpGapMs = 400;

export class Widening {
  /** @type {number[]} */
  tried = [];
  #untried;
  #gateways;
  #own;
  #silence;
  #triedAt = -Infinity;
  #isHurried = false;
  /** When the first was tried. */
  beganAt = -Infinity;
  /** The soonest that the last could have been tried, with no timer. */
  #pacedAt = -Infinity;
  #wasHeldBack = false;

  /**
   * @param {Standing[]} gateways
   * @param {{order: number[], own: number[], silence: number, hurryAt: number}} terms The last is this voter's moment, at which the timer ends.
   */
  constructor(gateways, { order, own, silence, hurryAt }) {
    this.#gateways = gateways;
    this.#untried = [...order];
    this.#own = own;
    this.#silence = silence;
    this.hurryAt = hurryAt;
  }

  /**
   * Ends the timer once the voter's moment has come, and says whether it was holding them back.
   * @param {number} now
   */
  hurry(now) {
    this.#wasHeldBack ||= this.isTimed();
    if (now < this.hurryAt) return false;
    const wasTimed = this.isTimed();
    this.#isHurried = true;
    return wasTimed;
  }

  /** Whether the timer has applied, and has ended. It must cost nobody their vote, so the voter then makes up for it. */
  isCatchingUp() {
    return this.#wasHeldBack && this.#isHurried;
  }

  /**
   * Returns when such a voter tries one more gateway, however the others are doing.
   * @param {number} now
   */
  catchUpAt(now) {
    return this.isCatchingUp() && this.#untried.length > 0 ? Math.max(this.#triedAt + catchUpGapMs, this.#pacedAt + this.#spacing(now)) : Infinity;
  }

  /**
   * Returns when a voter who is kept waiting tries one more gateway, so as to have tried them all by some time.
   * @type {(by: number, notBefore: number, delay: number) => number}
   */
  sweepAt(by, notBefore, delay) {
    const [gap, left] = [catchUpGapMs + delay, this.#untried.length];
    return left > 0 ? Math.max(by - left * gap, this.#triedAt + gap, notBefore) : Infinity;
  }

  /** Whether two gateways hold the ballot. They hold only as many as they can soon store, however large a crowd is. */
  isHeldTwice() {
    return this.#count(({ upload }) => upload.isOpen && upload.isHeld) >= freePlaces;
  }

  /** Whether the timer alone says when one more gateway is tried. */
  isTimed() {
    return !this.#isHurried && this.#count(({ isOut, hasFailed }) => !isOut && !hasFailed) >= freePlaces;
  }

  /**
   * Counts some of the tried gateways, and those of the poll's own as one.
   * @param {(gateway: Standing) => boolean} is
   */
  #count(is) {
    return new Set(this.tried.filter((number) => is(this.#gateways[number])).map((number) => (this.#own.includes(number) ? -1 : number))).size;
  }

  /**
   * Takes the next gateway for tried, and returns it.
   * @param {number} now
   */
  next(now) {
    const next = this.#untried.shift();
    if (next === undefined) return undefined;
    if (this.tried.length === 0) this.beganAt = this.#pacedAt = now;
    this.#pacedAt += this.#spacing(now);
    this.tried.push(next);
    this.#triedAt = now;
    return this.#gateways[next];
  }

  /**
   * Returns the soonest that one more gateway may be tried.
   * @param {number} now
   */
  nextAt(now) {
    const wait = this.#untried.length > 0 ? Math.max(this.#timer(now), this.#spacing(now)) : 0;
    return wait > 0 ? this.#triedAt + wait : -Infinity;
  }

  /** @param {number} now */
  #timer(now) {
    if (!this.isTimed()) return 0;
    if (this.#count((g) => g.answers && g.isAlive(now) && !g.isOutOfTouch) >= freePlaces) return this.tried.length < freelyTried ? answeredWaitMs : settledWaitMs;
    return Math.max(this.#silence, Math.min(Math.floor((this.hurryAt - this.#triedAt) / 2), silentWaitMs));
  }

  /**
   * Grows with the gateways that the voter has engaged, and holds at any time. Four liars, who can invent a crowd, gain no more than 16 s.
   * @param {number} now
   */
  #spacing(now) {
    const engaged = this.#gateways.filter((g) => g.isAlive(now) || g.stub.isOpen || g.upload.isOpen || g.pause > 0).length;
    return engaged < freelyTried ? 0 : (engaged - 2) * Math.max(this.#silence, Math.min(this.crowd(), longestSpacingMs));
  }

  /** Returns the longest pause that two gateways have given. */
  crowd() {
    return this.#gateways.map(({ pause }) => pause).sort((a, b) => b - a)[1] ?? 0;
  }

  /**
   * Returns when a gateway is next sent the stub. While there is time, one that has yet to read the voter's
   * last request is left to it. Another would only wait behind that, and put the gateway further behind.
   * @param {Standing} gateway
   */
  stubDue({ stub, upload, stubAt, unanswered }) {
    const last = stub.isUnread() ? stub : upload.isUnread() && stub.sent <= upload.sent && this.isTimed() && upload;
    if (this.#isHurried || !last) return stubAt;
    if (this.#untried.length > 0) return this.hurryAt;
    // A stub ends the one before it. With a fixed wait, gateways that were so far behind would never be heard again.
    return last.sent + Math.min(silentWaitMs * 2 ** Math.max(unanswered - 1, 0), settledWaitMs);
  }
}
