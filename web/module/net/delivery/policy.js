// Decides where a voter sends a ballot and its stub, and when. It has no I/O or
// clock. internal/net/casting/README.md specifies it, and the Go client's vectors check it.

import { isRetryable } from "../../refusal.js";
import { sooner } from "../race.js";

/** Spaces the stubs at one gateway. On a perfect link it is also how long a gateway may be silent. */
const repeatAfterMs = 1000;
/** The wait for a receipt doubles, so that a slow network is not sent every ballot many times. */
const [leastWaitMs, longestWaitMs] = [2000, 16_000];
/** So long before the close, one gateway stops being enough: there may be no time to try another. */
const nearMs = 30_000;
/** Bounds a link's two measures, which a gateway can make worse. */
const longestDelayMs = 4000;
/** How many silences it takes to conclude that no answer is coming. */
const lostAfter = 4;
/** Bounds the doubling of the time between stubs that get no answer. */
const mostUnanswered = 7;
/** The size from which voters ask for room first, near the close. That costs them a round trip. */
const largePoll = 4096;
/** At how many gateways a voter may wait before they are slow to try more. */
const freelyTried = 4;
/** Bounds the doubling of the wait before one more gateway is tried. */
const mostLagging = 5;
/** Bounds on a pause, which a liar may choose. */
const [leastPauseMs, longestPauseMs] = [100, 120_000];
/** Draws are below this prime, and each is drawStep times the last. */
const [draws, drawStep] = [1009, 623];

/** Returns a policy's first draw. */
export const newDraw = () => 1 + Math.floor(Math.random() * (draws - 1));

/**
 * @typedef {{gateway: number, isStub: boolean}} Name is that of the latest request of its kind at a gateway.
 * @typedef {{gateway: number, reason: string, isLone?: boolean}} Verdict
 * @typedef {{isDone: true, refusal?: Verdict} | {isDone: false, sends: Name[], hasMovedOn: boolean, wake: number}} Step
 */

const newRequest = (isOpen = false, sent = -Infinity) => ({ isOpen, sent, isHeld: false, isLate: false, isPaused: false, lacksTicket: false });

/**
 * Makes one of the two ways to say that the poll was sealed without the ballot.
 * @param {Verdict} verdict
 */
const gistOf = ({ reason }) => (reason === "NotCounted" ? "TooLate" : reason);

/** @param {{isOpen: boolean, isHeld: boolean}} request */
const isUnread = (request) => request.isOpen && !request.isHeld;

class Gateway {
  upload = newRequest();
  stub = newRequest();
  uploads = 0;
  /** The stubs since it last gave room or a pause, or held anything. */
  unanswered = 0;
  /** The requests that have broken since then. */
  breaks = 0;
  hasRoom = false;
  /** The latest that it gave. */
  pause = 0;
  /** Its own word that it cannot reach the ledger. */
  isOutOfTouch = false;
  /** It has refused for good, or lied. */
  isOut = false;
  silentAt = -Infinity;
  stubAt = -Infinity;

  /** @param {number} now */
  isAlive(now) {
    return now < this.silentAt;
  }
}

/** Tell it what comes of each request, and take a step at first, after each such event, and when the last step says. */
export class Policy {
  #gateways;
  #untried;
  #own;
  /** @type {number[]} */
  #tried = [];
  #delay;
  #silence;
  #nearAt;
  #isLarge;
  #isWithheld;
  #draw;
  /** @type {Gateway | undefined} The one whose upload is being waited for. */
  #current;
  #wait = leastWaitMs;
  #moveAt = -Infinity;
  #heardAt = -Infinity;
  #triedAt = -Infinity;
  #refusedAt = -Infinity;
  /** When all pauses have ended. */
  #backAt = -Infinity;
  #uploads = 0;
  /** @type {Verdict[]} */
  #refusals = [];

  /**
   * @param {number[]} order has the poll's gateways as this voter tries them
   * @param {{closes: number, voters: number, roundTrip: number, upload: number, own?: number[], isWithheld?: boolean, draw?: number}} terms The first two are the poll's earliest close, and the most that it can count.
   * Own has the gateways that its organiser named, which are one witness between them while any is left. Of a ballot that is withheld, only stubs are sent.
   * Draw spreads the waits after broken connections. With 0 there are none.
   */
  constructor(order, { closes, voters, roundTrip, upload, own = [], isWithheld = false, draw = 0 }) {
    this.#draw = draw;
    this.#isWithheld = isWithheld;
    this.#own = own;
    this.#gateways = order.map(() => new Gateway());
    this.#untried = [...order];
    this.#delay = 2 * Math.min(roundTrip, longestDelayMs) + Math.min(upload, longestDelayMs);
    this.#silence = repeatAfterMs + this.#delay;
    this.#nearAt = closes - nearMs;
    this.#isLarge = voters > largePoll;
  }

  /** @param {Name} name */
  #find(name) {
    const gateway = this.#gateways[name.gateway];
    return { gateway, request: name.isStub ? gateway.stub : gateway.upload };
  }

  /** @type {(name: Name, now: number) => void} */
  held(name, now) {
    const { gateway, request } = this.#find(name);
    if (!request.isOpen) return;
    [request.isHeld, gateway.hasRoom, gateway.unanswered, gateway.breaks] = [true, false, 0, 0];
    this.#hear(now);
    gateway.stubAt = gateway.silentAt = now + this.#silence;
  }

  /**
   * The gateway may be lying, or this device's clock may be wrong. Either way a second is needed at once.
   * @type {(name: Name, now: number) => void}
   */
  late(name, now) {
    const { gateway, request } = this.#find(name);
    if (!request.isOpen) return;
    this.held(name, now);
    [request.isLate, this.#nearAt] = [true, now];
    if (gateway === this.#current && !name.isStub) this.#current = undefined;
  }

  /**
   * It still awaits the voter, but the seal will not wait for it. That stands until it next gives room or a pause.
   * @param {Name} name
   */
  outOfTouch({ gateway }) {
    this.#gateways[gateway].isOutOfTouch = true;
  }

  ticketed() {
    for (const { upload, stub } of this.#gateways) upload.lacksTicket = stub.lacksTicket = true;
  }

  /** @type {(name: Name, now: number) => void} */
  room(name, now) {
    const { gateway } = this.#find(name);
    if (!gateway.stub.isOpen) return;
    [gateway.hasRoom, gateway.isOutOfTouch, gateway.unanswered, gateway.breaks] = [true, false, 0, 0];
    this.#end(gateway, gateway.stub);
    this.#hear(now);
    gateway.silentAt = now + repeatAfterMs + this.#silence; // it has nothing to answer until the next stub
  }

  /**
   * The gateway awaits the voter meanwhile.
   * @type {(name: Name, now: number, pauseMs: number) => void}
   */
  paused(name, now, pauseMs) {
    const { gateway } = this.#find(name);
    if (!gateway.stub.isOpen) return;
    gateway.pause = Math.min(Math.max(pauseMs, leastPauseMs), longestPauseMs);
    [gateway.stub.isOpen, gateway.stub.isPaused, gateway.hasRoom, gateway.isOutOfTouch, gateway.unanswered, gateway.breaks] = [false, true, false, false, 0, 0];
    [gateway.stubAt, gateway.silentAt] = [now + gateway.pause, now + gateway.pause + this.#silence];
    this.#hear(gateway.stubAt);
    this.#backAt = Math.max(this.#backAt, gateway.stubAt);
  }

  /** @param {number} until */
  #hear(until) {
    this.#heardAt = Math.max(this.#heardAt, until);
  }

  /**
   * Spaces the stubs at a gateway that keeps failing, but only in a crowd, which would otherwise all be there in its first second back.
   * That takes its own word or two others', and begins only after the 3 s for which a voter may be awaited.
   * @type {(gateway: Gateway, request: ReturnType<typeof newRequest>) => void}
   */
  #end(gateway, request) {
    request.isOpen = false;
    const crowd = Math.max(gateway.pause, this.#crowd());
    if (!gateway.stub.isOpen) gateway.stubAt = gateway.stub.sent + Math.max(repeatAfterMs, Math.min(crowd, repeatAfterMs * 2 ** (gateway.unanswered - 3)));
  }

  /** @type {(name: Name, now: number) => void} */
  broke(name, now) {
    const { gateway, request } = this.#find(name);
    if (!request.isOpen) return;
    this.#fail(gateway, request, now);
    if (!gateway.stub.isPaused && !gateway.stub.isOpen) this.#backOff(gateway, now);
  }

  /**
   * Keeps a crowd that a gateway has turned away from dialling again all at once. A small poll's
   * voters are no crowd, and near the close there is no time to spare, so those wait for a second at most.
   * @type {(gateway: Gateway, now: number) => void}
   */
  #backOff(gateway, now) {
    const bound = Math.max(repeatAfterMs, this.#isLarge ? Math.min(repeatAfterMs * 2 ** gateway.breaks, longestWaitMs, this.#nearAt - now) : 0);
    [gateway.breaks, this.#draw] = [Math.min(gateway.breaks + 1, mostUnanswered), (this.#draw * drawStep) % draws];
    const wait = Math.floor((bound * this.#draw) / draws);
    if (wait > 0) gateway.stubAt = Math.max(gateway.stubAt, now + wait);
  }

  /**
   * Ends an open request that has come to nothing.
   * @type {(gateway: Gateway, request: ReturnType<typeof newRequest>, now: number) => void}
   */
  #fail(gateway, request, now) {
    request.isOpen = false;
    if (gateway.stub.isPaused) return; // it has said when to come back
    this.#end(gateway, request);
    gateway.hasRoom = false;
    if (!gateway.upload.isOpen) gateway.silentAt = now; // a stub's bad luck is no reason to leave an upload
  }

  /** @type {(name: Name, now: number, reason: string) => void} */
  refused(name, now, reason) {
    const { gateway, request } = this.#find(name);
    if (!request.isOpen) return;
    this.#hear(now);
    // Its crowd is too large even to be given pauses.
    if (name.isStub && reason === "Overloaded") gateway.pause = Math.max(gateway.pause, longestWaitMs);
    if (isRetryable(reason)) return this.#fail(gateway, request, now);
    this.lied(name);
    this.#refusedAt = now;
    this.#refusals.push({ gateway: name.gateway, reason });
    // If the ballot is false, the others would await it to the end of their pauses, and then warn.
    if (gistOf({ gateway: name.gateway, reason }) === "TooLate") return;
    for (const other of this.#gateways) if (other.stub.isPaused) other.stubAt = now;
  }

  /** @param {Name} name */
  lied({ gateway }) {
    Object.assign(this.#gateways[gateway], new Gateway(), { isOut: true });
  }

  /** @type {(now: number) => Step} */
  step(now) {
    const uploads = [];
    if (this.#tried.length === 0) {
      this.#tryNext(now);
      this.#moveAt = now + this.#wait + this.#delay;
      // The usual ballot takes one request. But where a crowd may be racing the close, no upload must be in a stub's way.
      if (!this.#isWithheld && (now < this.#nearAt || !this.#isLarge)) uploads.push(this.#upload(this.#tried[0], now));
      if (now >= this.#nearAt) this.#gateways[this.#tried[0]].stubAt = now;
    }
    const hasMovedOn = this.#moveOn(now);
    const best = this.#best(now);
    if (best !== undefined && (!this.#current || (this.#current.isOutOfTouch && !this.#gateways[best].isOutOfTouch))) uploads.push(this.#upload(best, now));
    while (this.#lacksGateways(now) && this.#tryNext(now));
    const sends = [...this.#stubs(now), ...uploads]; // on a slow link, the small ones must not wait
    return this.#verdict(now) ?? { isDone: false, sends, hasMovedOn, wake: this.#wake(now) };
  }

  /**
   * Stops waiting for a gateway that has failed, fallen silent or had its time, and says whether it did.
   * @param {number} now
   */
  #moveOn(now) {
    if (now >= this.#moveAt) this.#wait = Math.min(2 * this.#wait, longestWaitMs);
    else if (!this.#current || (this.#current.upload.isOpen && this.#current.isAlive(now))) return false;
    [this.#current, this.#moveAt] = [undefined, now + this.#wait + this.#delay];
    // Gateways that offer room again and again must not keep the voter from the rest.
    const best = this.#best(now);
    if (best === undefined || this.#gateways[best].uploads > 0) this.#tryNext(now);
    return true;
  }

  /**
   * Makes a stub due at one more gateway, and says whether it did.
   * @param {number} now
   */
  #tryNext(now) {
    const next = this.#agreed() || now < this.#widenAt(now) ? undefined : this.#untried.shift();
    if (next === undefined) return false;
    this.#tried.push(next);
    this.#triedAt = now;
    this.#hear(now);
    Object.assign(this.#gateways[next], { stubAt: now, silentAt: now + this.#silence });
    return true;
  }

  /** @param {number} now */
  #lacksGateways(now) {
    return this.#gateways.filter((gateway) => gateway.isAlive(now) && !gateway.isOutOfTouch).length < (now >= this.#nearAt ? 2 : 1);
  }

  /** @type {(now: number) => Name[]} */
  #stubs(now) {
    const sends = [];
    const holdsBack = this.#lagging(now) > 0 && !this.#isLarge && this.#untried.length > 0;
    for (const number of this.#tried) {
      const gateway = this.#gateways[number];
      for (const request of [gateway.upload, gateway.stub]) {
        if (request.isLate && request.lacksTicket) [request.isOpen, request.isLate, gateway.stubAt] = [false, false, now];
      }
      if (gateway.isOut || now < gateway.stubAt || (holdsBack && isUnread(gateway.stub))) continue;
      gateway.unanswered = Math.min(gateway.unanswered + 1, mostUnanswered);
      // A gateway that is slow must not get more stubs for it. Only one that had room a moment ago is soon asked again.
      const silences = 4 ** Math.min(gateway.unanswered + (gateway.hasRoom ? -1 : 3 * Number(this.#isLarge)), 3);
      // One that answered the last stub awaits the voter for 3 s, and the crowd that it spoke of holds the seal for about a pause.
      const latest = gateway.stub.isHeld ? Math.max(repeatAfterMs + this.#silence, gateway.pause) : Infinity;
      [gateway.stub, gateway.stubAt] = [newRequest(true, now), now + Math.min(silences * this.#silence, latest)];
      sends.push({ gateway: number, isStub: true });
    }
    return sends;
  }

  /**
   * Returns the gateway to upload to next.
   * @type {(now: number) => number | undefined}
   */
  #best(now) {
    if (this.#isWithheld) return undefined;
    // An upload with no answer may still be on its way, sharing a slow link with all the others.
    const patience = lostAfter * this.#uploads * this.#silence;
    const ready = this.#tried.filter((number) => {
      const gateway = this.#gateways[number];
      const isOnItsWay = gateway.upload.isOpen && !gateway.upload.isHeld && now < gateway.upload.sent + patience;
      return gateway.hasRoom && gateway.isAlive(now) && !isOnItsWay && !(this.#agreed() && now >= this.#awaitedUntil());
    });
    const inTouch = ready.filter((number) => !this.#gateways[number].isOutOfTouch);
    return (inTouch.length > 0 ? inTouch : ready).sort((a, b) => this.#gateways[a].uploads - this.#gateways[b].uploads)[0];
  }

  /** @type {(number: number, now: number) => Name} */
  #upload(number, now) {
    const gateway = Object.assign(this.#gateways[number], { upload: newRequest(true, now), hasRoom: false, silentAt: now + this.#silence, stubAt: now + repeatAfterMs });
    gateway.uploads++;
    this.#uploads++;
    [this.#current, this.#moveAt] = [gateway, now + this.#wait + this.#delay];
    return { gateway: number, isStub: false };
  }

  /** @type {(now: number) => Step | undefined} */
  #verdict(now) {
    // Even a ballot that two have refused goes to those that await it. They would otherwise hold up the seal.
    if (this.#current) return undefined;
    const agreed = this.#agreed();
    const isAwaited = now < this.#awaitedUntil() && this.#gateways.some((g) => (g.stub.isOpen || g.stub.isHeld) && !g.stub.isLate);
    if (agreed) return isAwaited ? undefined : { isDone: true, refusal: agreed };
    if (this.#gateways.some(({ isOut }) => !isOut) && now < this.#hopeEnds()) return undefined;
    const [first] = this.#refusals;
    return { isDone: true, refusal: first && { ...first, isLone: this.#gateways.length > 1 } };
  }

  /** Returns the longest pause that two gateways have given. */
  #crowd() {
    return this.#gateways.map(({ pause }) => pause).sort((a, b) => b - a)[1] ?? 0;
  }

  /**
   * Returns the soonest that one more gateway may be tried. A slow network looks like many failed
   * gateways, and if each voter of a crowd went on to them all, it would never be quick again.
   * @param {number} now
   */
  #widenAt(now) {
    const engaged = this.#gateways.filter((g) => g.isAlive(now) || g.stub.isOpen || g.upload.isOpen || g.pause > 0).length;
    if (this.#untried.length === 0 || this.#refusals.length > 0) return -Infinity;
    // Four liars, who can invent a crowd, so gain no more than the longest wait.
    const crowded = engaged < freelyTried ? 0 : (engaged - 2) * Math.max(this.#silence, Math.min(this.#crowd(), longestWaitMs / 2));
    const lagging = this.#lagging(now);
    const wait = Math.max(crowded, lagging > 0 ? this.#silence * 2 ** Math.min(lagging, mostLagging) : 0);
    return wait > 0 ? this.#triedAt + wait : -Infinity;
  }

  /**
   * Is above zero, and grows, once so many gateways have left requests unanswered that all are most likely behind.
   * @param {number} now
   */
  #lagging(now) {
    const unread = this.#gateways.filter((g) => isUnread(g.upload) || isUnread(g.stub)).length;
    if (now >= this.#nearAt || unread < 2) return 0;
    return this.#isLarge ? unread : Math.max(0, unread - freelyTried);
  }

  #awaitedUntil() {
    // No stub shows a false proof. A gateway that had no room for the ballot would give its voter up, and warn.
    const pauses = this.#agreed()?.reason === "BadProof" ? Math.min(Math.max(0, this.#backAt - this.#refusedAt), longestPauseMs) : 0;
    return this.#refusedAt + pauses + lostAfter * this.#silence;
  }

  #hopeEnds() {
    return this.#refusals.length > 0 ? this.#heardAt + lostAfter * this.#silence : Infinity;
  }

  /** Returns the first refusal that repeats an earlier one. */
  #agreed() {
    const areOne = (/** @type {Verdict[]} */ ...both) => both.every(({ gateway }) => this.#own.includes(gateway)) && this.#gateways.some(({ isOut }) => !isOut);
    return this.#refusals.find((later, i) => this.#refusals.slice(0, i).some((earlier) => gistOf(earlier) === gistOf(later) && !areOne(earlier, later)));
  }

  /** @param {number} now */
  #wake(now) {
    return sooner(now, this.#moveAt, this.#nearAt, this.#widenAt(now), this.#hopeEnds(), this.#awaitedUntil(), ...this.#gateways.flatMap(({ silentAt, stubAt }) => [silentAt, stubAt]));
  }
}
