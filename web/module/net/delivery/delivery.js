// Sees one ballot through to its receipt, as the policy says. The log outweighs any gateway's word.

import { stubOf, termsOf } from "../../crypto/ballot.js";
import { asItsFault, asLoneWord, checked, isRetryable, provedRefusal, Refusal } from "../../refusal.js";
import { drive } from "../drive.js";
import { call, pause, sendBallot, within } from "../gateways.js";
import { orderOf, preferring } from "../order.js";
import { largePoll, newDraw, Policy } from "./policy.js";
import { Tickets } from "./tickets.js";

/**
 * @typedef {import("../../quorumglass.js").Receipt} Receipt
 * @typedef {import("../../quorumglass.js").Casting} Options
 * @typedef {import("./policy.js").Name} Name
 * @typedef {(method: string, request: object) => Promise<any>} Call
 * @typedef {(ask: (call: Call) => Promise<any>, options: {signal?: AbortSignal}) => Promise<any>} Read asks one gateway after another.
 * @typedef {{gateways: string[], own?: string[], stripe: number, leaf: number, movedMs?: string, spec: import("../../log/rows.js").Message}} Route is as the poll's request has it.
 * @typedef {{evidence: import("../../log/evidence.js").Evidence, link: import("../gateways.js").Link, listing: import("./listing.js").Listing, read: Read}} Network
 * @typedef {Receipt | "revoked" | "full" | "ended"} Fate is which ballot took a voter's turn, or why theirs never can.
 * @typedef {{fate?: Fate, verdict?: import("./policy.js").Verdict}} Ending
 * @typedef {(event: (now: number) => void) => void} Report
 * @typedef {{start(name: string, attempt: (signal: AbortSignal, report: Report) => Promise<void>): void, resolve(ending: Ending): void}} Driver
 */

/** The time between two questions to a gateway that has refused, at first and at most. */
const [leastProofGapMs, longestProofGapMs] = [1000, 300_000];
/** How long the first of them waits, for a reason that the log cannot show. */
const verdictWaitMs = 5000;
/** How long a verdict that is in doubt waits for any gateway's proof. */
const lastProofWaitMs = 20_000;
/** How soon a notice that every gateway has refused is given again, and how long its withdrawal may take. */
const [noticeAgainMs, withdrawalWaitMs] = [1000, 5000];

/** @param {string} reason */
const canLogShow = (reason) => ["AlreadyVoted", "Revoked", "TooLate", "NotCounted"].includes(reason);

/**
 * Returns a checked receipt for the ballot's turn, which may be another ballot's.
 * @param {Uint8Array} ballot
 * @param {Route} route
 * @param {Network} network
 * @param {Options} [options]
 * @param {boolean} [isWithheld] has only its stub sent
 */
export async function deliver(ballot, route, network, options = {}, isWithheld = false) {
  const parcel = { ballot, isWithheld, stub: stubOf(ballot), voter: termsOf(ballot), tickets: new Tickets(options.tickets), loneVerdicts: 0 };
  for (;;) {
    const receipt = await new Delivery(parcel, route, network, options).run();
    if (receipt) return receipt;
  }
}

/**
 * Keeps a voter awaited until the signal aborts. What it then returns tells the same gateways that the change will not come.
 * @type {(stub: Uint8Array, route: Route, network: Network, options: Options) => Promise<(withdrawal: Uint8Array) => Promise<void>>}
 */
export async function giveNotice(stub, route, network, options) {
  /** @type {Set<string>} */
  const told = new Set();
  const parcel = { stub, told, voter: termsOf(stub), tickets: new Tickets(options.tickets), loneVerdicts: 0 };
  while (!options.signal?.aborted) await new Delivery(parcel, route, network, options).run().catch(() => pause(noticeAgainMs, options.signal));
  return (withdrawal) => within(withdrawalWaitMs, undefined, async (/** @type {AbortSignal} */ signal) => {
    const unheeded = { onHeld() {}, onLate() {}, onRenewed() {} };
    await Promise.allSettled([...told].map((url) => sendBallot(url, withdrawal, { isStub: true, tickets: [], signal, link: network.link, ...unheeded })));
  });
}

/** One ballot on its way to one list of gateways. A notice has only a stub, and nothing that the log has of the voter's first ballot ends it. */
class Delivery {
  #parcel;
  #route;
  #network;
  #options;
  #urls;
  #policy;
  /** @type {Map<number, Refusal>} Each gateway's lasting one. */
  #refusals = new Map();
  /** @type {Refusal | undefined} */
  #lastError;
  #isRetrying = false;
  #isWatching = false;

  /**
   * @param {{ballot?: Uint8Array, isWithheld?: boolean, stub: Uint8Array, told?: Set<string>, voter: import("../../crypto/ballot.js").Turn, tickets: Tickets, loneVerdicts: number}} parcel
   * @param {Route} route
   * @param {Network} network
   * @param {Options} options
   */
  constructor(parcel, route, network, options) {
    this.#parcel = parcel;
    this.#route = route;
    this.#network = network;
    this.#options = options;
    this.#urls = network.listing.urlsOf(route);
    const opener = Number(route.spec.maxVoters) > largePoll ? this.#urls.indexOf(network.link.opener ?? "") : -1;
    const order = preferring(orderOf(parcel.voter.poll, parcel.voter.serial, route.stripe, this.#urls.length), opener);
    const own = order.filter((gateway) => route.own?.includes(this.#urls[gateway]));
    const [closes, due] = this.#closes();
    this.#policy = new Policy(order, { own, draw: newDraw(), closes, due, ahead: network.link.aheadMs, voters: Number(route.spec.maxVoters ?? 0), roundTrip: network.link.roundTrip, upload: network.link.uploadOf(parcel.ballot?.length ?? 0), isWithheld: parcel.isWithheld || !parcel.ballot });
  }

  /**
   * Returns the poll's earliest close, and the one at which it stood, on the policy's clock, which may stop while the device sleeps.
   * @returns {[number, number]}
   */
  #closes() {
    const { earliestCloseMs, closesMs } = this.#route.spec;
    const zero = Math.round(performance.now()) - Date.now();
    return [zero + Number(earliestCloseMs ?? closesMs), zero + Number(this.#route.movedMs ?? closesMs)];
  }

  /** @type {(signal: AbortSignal, report: Report) => Promise<void>} */
  async #watchPage(signal, report) {
    const { document } = globalThis;
    document?.addEventListener("visibilitychange", () => document.hidden || report((now) => this.#policy.woke(now, ...this.#closes())), { signal });
  }

  /** Returns nothing if it is to be begun again, as when the poll's gateways have changed. The word of one that the keepers have dropped counts for nothing. */
  async run() {
    /** @type {Ending} */
    const { fate, verdict } = await drive((/** @type {number} */ now, /** @type {Driver} */ driver) => this.#step(now, driver), this.#options.signal);
    if (fate) return this.#outcome(fate);
    if (!this.#isRerouted()) await this.#network.listing.look(this.#network.read);
    if (this.#isRerouted()) return undefined;
    if (!verdict) throw this.#lastError;
    return this.#weigh(verdict);
  }

  #isRerouted() {
    return String(this.#urls) !== String(this.#network.listing.urlsOf(this.#route));
  }

  /** @type {(now: number, driver: Driver) => number | void} */
  #step(now, driver) {
    if (!this.#isWatching) driver.start("page", (signal, report) => this.#watchPage(signal, report));
    this.#isWatching = true;
    const step = this.#policy.step(now);
    if (step.isDone) return driver.resolve({ verdict: step.refusal });
    if (this.#isRerouted()) return driver.resolve({});
    if (step.hasMovedOn) {
      driver.start("look", async (_, report) => this.#network.listing.look(this.#network.read, () => report(() => {})));
      this.#noteRetry();
    }
    for (const name of step.sends) driver.start(JSON.stringify(name), (signal, report) => this.#send(name, driver, signal, report));
    return step.wake;
  }

  #noteRetry() {
    if (!this.#isRetrying) this.#options.onProgress?.("retrying");
    this.#isRetrying = true;
  }

  /** @param {Name} name */
  #passBy(name) {
    this.#policy.outOfTouch(name);
    this.#noteRetry();
  }

  /** @type {(name: Name, driver: Driver, signal: AbortSignal, report: Report) => Promise<void>} */
  async #send(name, driver, signal, report) {
    const [url, { ballot, stub, told, voter, tickets }] = [this.#urls[name.gateway], this.#parcel];
    told?.add(url);
    const onHeld = (ticket = "", isOutOfTouch = false) => report((now) => {
      this.#policy.held(name, now);
      if (isOutOfTouch) this.#passBy(name);
      if (!tickets.keep(url, ticket)) return;
      this.#policy.ticketed();
      this.#options.onTickets?.(tickets.saved);
    });
    const onLate = () => report((now) => this.#policy.late(name, now));
    const listeners = { onHeld, onRenewed: (isOutOfTouch = false) => onHeld("", isOutOfTouch), onLate };
    try {
      const { receipt, room, pauseMs, outOfTouch } = await sendBallot(url, name.isStub ? stub : ballot, { isStub: name.isStub, tickets: tickets.shown, signal, link: this.#network.link, ...listeners });
      if (receipt && !ballot) return report(() => this.#policy.lied(name));
      if (receipt) return driver.resolve({ fate: checked(() => this.#network.evidence.receiptOf(voter, receipt)) });
      report((now) => {
        if (room) this.#policy.room(name, now);
        else this.#policy.paused(name, now, pauseMs);
        if (outOfTouch) this.#passBy(name);
      });
    } catch (error) {
      const fate = ballot && this.#provedBy(asItsFault(error));
      if (fate) driver.resolve({ fate });
      else report((now) => this.#hear(name, asItsFault(error), now, driver));
    }
  }

  /** @type {(refusal: Refusal & {proof?: object}) => Fate | undefined} */
  #provedBy({ proof }) {
    try {
      return proof && this.#network.evidence.refusalOf(this.#parcel.voter, proof);
    } catch {
      return undefined; // it is then only that gateway's word
    }
  }

  /** @type {(name: Name, error: Refusal & {isSilence?: boolean}, now: number, driver: Driver) => void} */
  #hear(name, error, now, driver) {
    this.#lastError = error;
    if (error.reason === "FalseAnswer" || (!this.#parcel.ballot && !isRetryable(error.reason))) return this.#policy.lied(name);
    if (error.isSilence) return this.#policy.broke(name, now);
    this.#policy.refused(name, now, error.reason);
    if (isRetryable(error.reason) || this.#refusals.has(name.gateway)) return;
    this.#refusals.set(name.gateway, error);
    driver.start(`proof ${name.gateway}`, (signal) => this.#demandProof(this.#urls[name.gateway], error.reason, driver, signal));
  }

  /**
   * The log decides in the end whatever the reason was, while a liar could hold the ballot and put a verdict off for ever.
   * @type {(url: string, reason: string, driver: Driver, signal: AbortSignal) => Promise<void>}
   */
  async #demandProof(url, reason, driver, signal) {
    if (!canLogShow(reason)) await pause(verdictWaitMs, signal);
    const options = { signal, link: this.#network.link };
    for (let gapMs = leastProofGapMs; !signal.aborted; gapMs = Math.min(2 * gapMs, longestProofGapMs)) {
      const fate = await this.#fateFrom((method, request) => call(url, method, request, options)).catch(() => undefined);
      if (fate) return driver.resolve({ fate });
      await pause(gapMs, signal);
    }
  }

  /**
   * Throws NotFound if what a gateway shows decides nothing. A true proof may leave leaves out, so that is only its own no.
   * @type {(call: Call) => Promise<Fate>}
   */
  async #fateFrom(call) {
    const [{ voter }, { evidence }] = [this.#parcel, this.#network];
    const fate = await call("GetFates", { job: voter.poll, serials: [voter.serial] }).then(
      (fates) => checked(() => evidence.fate(voter, fates)),
      (error) => (error.reason === "Gone" ? "taken" : Promise.reject(error)), // receipts may be kept for longer
    );
    if (!fate) throw new Refusal("NotFound", `the log that it shows does not decide the fate of voter ${voter.serial}`);
    if (fate !== "taken") return fate;
    const { receipt } = await call("GetReceipt", { job: voter.poll, serial: voter.serial, turn: voter.turn });
    return checked(() => evidence.receiptOf(voter, receipt));
  }

  /** @param {import("./policy.js").Verdict} verdict */
  async #weigh({ gateway, reason, isLone }) {
    const [said, { signal }] = [this.#refusals.get(gateway), this.#options];
    // It may be this very ballot that has voted, and only a receipt tells.
    const isDoubted = isLone || reason === "AlreadyVoted";
    let hasNoReceipt = false; // which is not known once the poll's rows are dropped
    if (isDoubted || reason === "Gone") {
      const ask = (/** @type {AbortSignal} */ signal) => this.#network.read((call) => this.#fateFrom(call), { signal });
      const fate = await within(lastProofWaitMs, signal, ask).catch((error) => {
        hasNoReceipt = error?.reason === "NotFound";
        signal?.throwIfAborted();
      });
      if (fate) return this.#outcome(fate);
    }
    // The others' silence may have been this device's own. Asking for proof has waited for its link.
    if (isLone && this.#parcel.loneVerdicts++ === 0) return undefined;
    if (isDoubted && this.#reasons().some(canLogShow)) throw new Refusal("Unavailable", `what became of the ballot is not known yet: no gateway proves what it says (${this.#reasons().join(", ")})`);
    if (isLone) throw Object.assign(asLoneWord(said), { reasons: this.#reasons() });
    throw reason === "TooLate" || reason === "NotCounted" || (reason === "Gone" && hasNoReceipt && this.#parcel.tickets.shown.length > 0) ? this.#ended() : said;
  }

  #reasons() {
    return [...this.#refusals.values()].map(({ reason }) => reason);
  }

  /** @param {Fate} fate */
  #outcome(fate) {
    if (fate === "revoked") throw provedRefusal("Revoked", `this pass has been revoked${this.#route.spec.electorate ? ", or its member has voted in another constituency" : ""}`);
    if (fate === "full") throw provedRefusal("OverWeight", `poll ${this.#parcel.voter.poll} cannot count any more voters, or so much more weight`);
    if (fate === "ended") throw this.#ended();
    return fate;
  }

  #ended() {
    const { voter: { poll }, tickets } = this.#parcel;
    const [, disproved] = [...this.#refusals.values()].filter(({ reason }) => reason === "BadProof");
    if (disproved) return disproved; // the verdict was only waiting for a pause to end
    const wasTimely = tickets.shown.length > 0 || this.#reasons().includes("NotCounted");
    return wasTimely ? new Refusal("NotCounted", `the ballot came in time, but poll ${poll} was sealed without it`) : new Refusal("TooLate", `poll ${poll} has closed`);
  }
}
