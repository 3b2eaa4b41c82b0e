// Decides where a voter sends a ballot and its stub, and when. It has no I/O or
// clock. internal/net/casting/README.md specifies it, and the Go client's vectors check it.

import { isRetryable } from "../../refusal.js";
import { sooner } from "../race.js";
import { Sending, Standing } from "./standing.js";
import { Widening } from "./widening.js";

/** Spaces the stubs at one gateway. On a perfect link it is also how long a gateway may be silent. */
const repeatAfterMs = 1000;
/** The wait for a receipt doubles, so that a slow network is not sent every ballot many times. */
const [leastWaitMs, longestWaitMs] = [2000, 16_000];
/** How many uploads a voter sends before that wait is at its longest. */
const quickUploads = 3;
/** So long before the close, one gateway stops being enough: there may be no time to try another. */
const nearMs = 30_000;
/** So long before the close, a voter who is kept waiting has tried every gateway. */
const sweptByMs = 3000;
/** Bounds a link's two measures, which a gateway can make worse. */
const longestDelayMs = 4000;
/** How many silences it takes to conclude that no answer is coming. */
const lostAfter = 4;
/** Bounds the doubling of the time between stubs that get no answer. */
const mostUnanswered = 7;
/** The size from which voters ask for room first, near the close. That costs them a round trip. */
export const largePoll = 4096;
/** The time over which a crowd begins to hurry. It ends as the close comes near, so it takes none of that time. */
const hurrySpreadMs = 4000;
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

/** @type {(boundMs: number, draw: number) => number} */
const drawn = (boundMs, draw) => Math.floor((boundMs * draw) / draws);

/**
 * Makes one of the two ways to say that the poll was sealed without the ballot.
 * @param {Verdict} verdict
 */
const gistOf = ({ reason }) => (reason === "NotCounted" ? "TooLate" : reason);

/** Tell it what comes of each request, and take a step at first, after each such event, and when the last step says. */
export class Policy {
  #gateways;
  #widening;
  #own;
  #delay;
  #silence;
  #nearAt;
  #dueAt = 0;
  #ahead = 0;
  #hasSwept = false;
  #isLarge;
  #isWithheld;
  #draw;
  /** @type {Standing | undefined} The one whose upload is being waited for. */
  #current;
  #wait = leastWaitMs;
  #moveAt = -Infinity;
  #heardAt = -Infinity;
  #refusedAt = -Infinity;
  /** When all pauses have ended. */
  #backAt = -Infinity;
  #uploads = 0;
  /** @type {Verdict[]} */
  #refusals = [];

  /**
   * @param {number[]} order has the poll's gateways as this voter tries them
   * @param {{closes: number, voters: number, roundTrip: number, upload: number, own?: number[], isWithheld?: boolean, draw?: number, due?: number, ahead?: number}} terms The first two are the poll's earliest close, and the most that it can count.
   * Own has the gateways that its organiser named, which are one witness between them while any is left. Of a ballot that is withheld, only stubs are sent.
   * Draw spreads the waits after broken connections, and the moments at which voters begin to hurry. With 0 neither is.
   * Due is the close as it stands. Ahead is how far a gateway's clock was ahead of this device's: haste begins by the one, and ends by the other.
   */
  constructor(order, { closes, voters, roundTrip, upload, own = [], isWithheld = false, draw = 0, due = closes, ahead = 0 }) {
    [this.#dueAt, this.#ahead] = [due, ahead];
    this.#draw = draw;
    this.#isWithheld = isWithheld;
    this.#own = own;
    this.#gateways = order.map(() => new Standing());
    this.#delay = 2 * Math.min(roundTrip, longestDelayMs) + Math.min(upload, longestDelayMs);
    this.#silence = repeatAfterMs + this.#delay;
    this.#nearAt = closes - nearMs - ahead;
    this.#isLarge = voters > largePoll;
    this.#widening = new Widening(this.#gateways, { order, own, silence: this.#silence, hurryAt: this.#nearAt - drawn(hurrySpreadMs, draw) });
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
    [request.isHeld, gateway.hasRoom] = [true, false];
    gateway.answered();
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
    [request.isLate, this.#nearAt, this.#widening.hurryAt] = [true, now, now];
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
    [gateway.hasRoom, gateway.isOutOfTouch] = [true, false];
    gateway.answered();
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
    [gateway.stub.isOpen, gateway.stub.isPaused, gateway.hasRoom, gateway.isOutOfTouch] = [false, true, false, false];
    gateway.answered();
    gateway.answers = this.#isLarge; // a small poll has its own share of room, so no crowd explains a long wait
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
   * @type {(gateway: Standing, request: Sending) => void}
   */
  #end(gateway, request) {
    request.isOpen = false;
    const crowd = Math.max(gateway.pause, this.#widening.crowd());
    if (!gateway.stub.isOpen) gateway.stubAt = gateway.stub.sent + Math.max(repeatAfterMs, Math.min(crowd, repeatAfterMs * 2 ** (gateway.unanswered - 3)));
  }

  /**
   * The page may have been asleep, with its clock stopped and its connections dead. Its gateways may be about to give the voter up.
   * @param {number} now
   * @param {number} closes is the earliest close, by the clock as it is now
   * @param {number} due is the close as it stands, by the same
   */
  woke(now, closes, due = this.#dueAt) {
    [this.#nearAt, this.#dueAt] = [Math.min(this.#nearAt, closes - nearMs - this.#ahead), due];
    this.#widening.hurryAt = Math.min(this.#widening.hurryAt, this.#nearAt);
    for (const number of this.#widening.tried) [this.#gateways[number].stub.isOpen, this.#gateways[number].stubAt] = [false, now];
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
   * @type {(gateway: Standing, now: number) => void}
   */
  #backOff(gateway, now) {
    const bound = Math.max(repeatAfterMs, this.#isLarge ? Math.min(repeatAfterMs * 2 ** gateway.breaks, longestWaitMs, this.#nearAt - now) : 0);
    [gateway.breaks, this.#draw] = [Math.min(gateway.breaks + 1, mostUnanswered), (this.#draw * drawStep) % draws];
    const wait = drawn(bound, this.#draw);
    if (wait > 0) gateway.stubAt = Math.max(gateway.stubAt, now + wait);
  }

  /**
   * Ends an open request that has come to nothing.
   * @type {(gateway: Standing, request: Sending, now: number) => void}
   */
  #fail(gateway, request, now) {
    request.isOpen = false;
    if (gateway.stub.isPaused) return; // it has said when to come back
    this.#end(gateway, request);
    gateway.hasRoom = false;
    if (!gateway.upload.isOpen) [gateway.silentAt, gateway.hasFailed] = [now, true]; // a stub's bad luck is no reason to leave an upload
  }

  /** @type {(name: Name, now: number, reason: string) => void} */
  refused(name, now, reason) {
    const { gateway, request } = this.#find(name);
    if (!request.isOpen) return;
    this.#hear(now);
    // Its crowd is too large even to be given pauses.
    if (name.isStub && reason === "Overloaded") gateway.pause = Math.max(gateway.pause, longestWaitMs);
    if (isRetryable(reason)) {
      this.#fail(gateway, request, now);
      gateway.hasFailed &&= name.isStub || reason !== "Overloaded"; // an upload that found no room has only been told to send the stub
      return;
    }
    this.lied(name);
    this.#refusedAt = now;
    this.#refusals.push({ gateway: name.gateway, reason });
    // If the ballot is false, the others would await it to the end of their pauses, and then warn.
    if (gistOf({ gateway: name.gateway, reason }) === "TooLate") return;
    for (const other of this.#gateways) if (other.stub.isPaused) other.stubAt = now;
  }

  /** @param {Name} name */
  lied({ gateway }) {
    Object.assign(this.#gateways[gateway], new Standing(), { isOut: true });
  }

  /** @type {(now: number) => Step} */
  step(now) {
    const uploads = [];
    if (this.#widening.tried.length === 0) {
      this.#tryNext(now);
      this.#moveAt = now + this.#wait + this.#delay;
      // The usual ballot takes one request. But where a crowd may be racing the close, no upload must be in a stub's way.
      if (!this.#isWithheld && (now < this.#nearAt || !this.#isLarge)) uploads.push(this.#upload(this.#widening.tried[0], now));
      if (now >= this.#nearAt) this.#gateways[this.#widening.tried[0]].stubAt = now;
    }
    // One whom the timer has held back goes on as quickly as a newcomer would.
    if (this.#widening.hurry(now)) [this.#wait, this.#moveAt] = [leastWaitMs, now];
    const hasMovedOn = this.#moveOn(now);
    const best = this.#best(now);
    if (best !== undefined && (!this.#current || (this.#current.isOutOfTouch && !this.#gateways[best].isOutOfTouch))) uploads.push(this.#upload(best, now));
    while (this.#wantsGateway(now) && this.#tryNext(now));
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
    const isSweeping = this.#widening.tried.length > 0 && now >= this.#sweepAt(now);
    const next = !this.#agreed() && now >= Math.min(this.#widenAt(now), this.#overdueAt(now)) && this.#widening.next(now);
    if (!next) return false;
    this.#hasSwept ||= isSweeping;
    this.#hear(now);
    [next.stubAt, next.silentAt] = [now, now + this.#silence];
    return true;
  }

  /** @param {number} now */
  #wantsGateway(now) {
    const alive = this.#gateways.filter((gateway) => gateway.isAlive(now) && !gateway.isOutOfTouch).length;
    return alive < (now >= this.#nearAt ? 2 : 1) || (this.#widening.isTimed() && this.#refusals.length === 0) || now >= this.#overdueAt(now);
  }

  /** @type {(now: number) => Name[]} */
  #stubs(now) {
    const sends = [];
    for (const number of this.#widening.tried) {
      const gateway = this.#gateways[number];
      for (const request of [gateway.upload, gateway.stub]) {
        if (request.isLate && request.lacksTicket) [request.isOpen, request.isLate, gateway.stubAt] = [false, false, now];
      }
      if (gateway.isOut || now < this.#widening.stubDue(gateway)) continue;
      gateway.unanswered = Math.min(gateway.unanswered + 1, mostUnanswered);
      // A gateway that is slow must not get more stubs for it. Only one that had room a moment ago is soon asked again.
      const silences = 4 ** Math.min(gateway.unanswered + (gateway.hasRoom ? -1 : 3 * Number(this.#isLarge)), 3);
      // One that answered the last stub awaits the voter for 3 s, and the crowd that it spoke of holds the seal for about a pause.
      const latest = gateway.stub.isHeld ? Math.max(repeatAfterMs + this.#silence, gateway.pause) : Infinity;
      [gateway.stub, gateway.stubAt] = [new Sending(true, now), now + Math.min(silences * this.#silence, latest)];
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
    const ready = this.#widening.tried.filter((number) => {
      const gateway = this.#gateways[number];
      const isOnItsWay = gateway.upload.isOpen && !gateway.upload.isHeld && now < gateway.upload.sent + patience;
      return gateway.hasRoom && gateway.isAlive(now) && !isOnItsWay && !(this.#agreed() && now >= this.#awaitedUntil());
    });
    const inTouch = ready.filter((number) => !this.#gateways[number].isOutOfTouch);
    return (inTouch.length > 0 ? inTouch : ready).sort((a, b) => this.#gateways[a].uploads - this.#gateways[b].uploads)[0];
  }

  /** @type {(number: number, now: number) => Name} */
  #upload(number, now) {
    const gateway = Object.assign(this.#gateways[number], { upload: new Sending(true, now), hasRoom: false, silentAt: now + this.#silence, stubAt: now + repeatAfterMs });
    gateway.uploads++;
    this.#uploads++;
    [this.#current, this.#moveAt] = [gateway, now + this.#receiptWait(now) + this.#delay];
    return { gateway: number, isStub: false };
  }

  /**
   * A gateway with room awaits a voter for only 30 s after the close, so one who is catching up, or has swept, must pass those that swallow ballots quickly too.
   * @param {number} now
   */
  #receiptWait(now) {
    const sentTo = this.#gateways.filter(({ uploads }) => uploads > 0).length;
    if (this.#widening.isCatchingUp() && (sentTo - quickUploads) * longestWaitMs < now - this.#widening.beganAt) return leastWaitMs;
    const [unsent, left] = [this.#gateways.length - sentTo, this.#dueAt + nearMs - this.#ahead - now];
    return this.#hasSwept && unsent > 0 ? Math.min(Math.max(Math.floor(left / (2 * unsent)), leastWaitMs), this.#wait) : this.#wait;
  }

  /** @param {number} now */
  #catchUpAt(now) {
    return now < this.#nearAt + nearMs + this.#ahead ? this.#widening.catchUpAt(now) : Infinity;
  }

  /**
   * A gateway that has never heard of a voter neither awaits them nor warns. But in a large poll a pause may be a crowd's.
   * @param {number} now
   */
  #sweepAt(now) {
    if (this.#isWithheld || now >= this.#dueAt || (this.#isLarge && !this.#widening.isHeldTwice())) return Infinity;
    return this.#widening.sweepAt(this.#dueAt - this.#ahead - sweptByMs, this.#widening.beganAt + leastWaitMs + this.#delay, this.#delay);
  }

  /** @param {number} now */
  #overdueAt(now) {
    return Math.min(this.#catchUpAt(now), this.#sweepAt(now));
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

  /**
   * A refusal is soon believed, unless another gateway is heard.
   * @param {number} now
   */
  #widenAt(now) {
    return this.#refusals.length > 0 ? -Infinity : this.#widening.nextAt(now);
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
    const ofGateways = this.#gateways.flatMap((gateway) => [gateway.silentAt, this.#widening.stubDue(gateway)]);
    return sooner(now, this.#moveAt, this.#nearAt, this.#widening.hurryAt, this.#widenAt(now), this.#catchUpAt(now), this.#sweepAt(now), this.#hopeEnds(), this.#awaitedUntil(), ...ofGateways);
  }
}
