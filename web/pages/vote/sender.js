// A ballot's way from the voter's last click to its receipt, which a later load of the page can take up.

import { fromBase64 } from "../../module/bytes.js";
import { termsOf } from "../../module/crypto/ballot.js";
import { within } from "../../module/net/gateways.js";
import { whileAwake } from "./awake.js";
import { isFinal } from "./refusals.js";
import { keepParent } from "./storage.js";

/** @import { Ballot, Refusal } from "../../module/quorumglass.js" */
/** @import { Parts, Visit } from "./visit.js" */

/** @typedef {{isSaved: boolean, isEarlier: boolean, takeBack?: () => void}} Sending says whether a reload would find the ballot, and whether an earlier load cast it. */

/** How long a refusal waits to hear that the poll was cancelled. */
const endWaitMs = 5000;

/** @param {string} ballot */
const turnOf = (ballot) => termsOf(fromBase64(ballot)).turn;

export class Sender {
  #visit;
  #parts;

  /**
   * @param {Visit} visit
   * @param {Parts} parts
   */
  constructor(visit, parts) {
    this.#visit = visit;
    this.#parts = parts;
  }

  /** @param {Ballot} made */
  async cast(made) {
    // If two tabs pass this point together, the ledger picks one, and the other is told.
    if (await this.resume()) return;
    const ballot = made.seal();
    this.#visit.changer.commit();
    await this.send(ballot, { isSaved: this.#visit.drawer.keepBallot(ballot), isEarlier: false, takeBack: this.#visit.sheet.handIn() });
  }

  /** Carries on with what this device has cast already, and reports whether there is any. */
  async resume() {
    const visit = this.#visit;
    if (visit.isCast) return true;
    const { ballot, tickets, receipt } = visit.drawer.read();
    const checked = receipt && visit.network.checkReceipt(receipt);
    const counted = checked && visit.poll.owns(checked) ? (checked.turn ?? 0) : -1;
    const isUnanswered = ballot && visit.poll.owns(ballot) && turnOf(ballot) > counted && !this.#isOfAReplacedLink(ballot);
    // What is older than a change that is being made is no news.
    if (isUnanswered && turnOf(ballot) >= visit.changer.turn) await this.send(ballot, { isSaved: true, isEarlier: true }, tickets);
    else if (counted < visit.changer.turn) return false;
    else await (this.#parts.amending.wasUnderWay(checked) ? this.#parts.amending.beginAgain("counted", checked) : this.#parts.ending.showKept(checked));
    return true;
  }

  /**
   * A new link keeps its voter number. The old one's ballot would be refused as revoked, and the new link blamed.
   * @param {string} ballot
   */
  #isOfAReplacedLink(ballot) {
    return turnOf(ballot) === 0 && (termsOf(fromBase64(ballot)).generation ?? 0) < (this.#visit.voter.generation ?? 0);
  }

  /** @type {(ballot: string, circumstances: Sending, tickets?: string[]) => Promise<unknown>} */
  async send(ballot, circumstances, tickets) {
    const visit = this.#visit;
    [visit.isCast, visit.isSending, visit.isUncounted] = [true, true, false];
    visit.sheet.drop();
    visit.stopFollowing();
    const onProgress = (/** @type {string} */ state) => visit.screens?.sending(visit.poll, state, circumstances);
    const onTickets = (/** @type {string[]} */ all) => {
      tickets = all;
      visit.drawer.addTickets(ballot, all);
    };
    if (tickets?.length) onTickets(tickets);
    if (!circumstances.isSaved) visit.sendAgain = () => visit.guard(() => this.send(ballot, circumstances, tickets));
    onProgress("sending");
    visit.circumstances.onSend?.();
    try {
      const receipt = await whileAwake(() => visit.network.cast(ballot, { onProgress, tickets, onTickets }));
      visit.drawer.settle(ballot, receipt.file);
      if ((receipt.turn ?? Infinity) < visit.poll.changes) keepParent(receipt.fingerprint, ballot);
      if (circumstances.isEarlier) this.#parts.ending.finishOld("counted", receipt);
      else this.#parts.ending.finish("counted", receipt);
    } catch (thrown) {
      const error = /** @type {Refusal} */ (thrown);
      visit.isUncounted = turnOf(ballot) > 0 || !error.receipt; // one who voted on another device is counted
      if (error.reason === "TooEarly" && !error.isLoneWord) {
        // The voter is told that it does not count, so it must never go again by itself.
        visit.drawer.settle(ballot);
        circumstances.takeBack?.();
      }
      // One that was not counted stays, with its tickets: nothing else on this device shows that it came in time.
      if (error.receipt || (isFinal(error) && error.reason !== "NotCounted")) visit.drawer.settle(ballot);
      visit.isWithdrawn ||= error.reason === "Revoked" && isFinal(error);
      if (turnOf(ballot) > 0 && (error.receipt || isFinal(error))) return this.#parts.ending.lookUp("unchanged");
      visit.wasRefused = Boolean(error.receipt);
      if (error.receipt) return this.#parts.ending.finishOld("used", error.receipt);
      const failure = await this.#failureBehind(error);
      if (failure !== "Cancelled" && failure !== "LedgerReset") throw error;
      visit.isUncounted = failure !== "Cancelled"; // in which no ballot counts
      visit.forget();
      visit.screens?.failed({ ...visit.poll, failure });
    }
  }

  /**
   * Gateways take a failed poll's ballots for some seconds more, and refuse them as they would after a seal.
   * @param {Refusal} refusal
   */
  async #failureBehind({ reason }) {
    const visit = this.#visit;
    if (reason !== "NotCounted" && reason !== "TooLate") return undefined;
    if (visit.poll.failure) return visit.poll.failure;
    return within(endWaitMs, undefined, (/** @type {AbortSignal} */ signal) => visit.network.failure(visit.poll.id, { signal })).catch(() => undefined);
  }
}
