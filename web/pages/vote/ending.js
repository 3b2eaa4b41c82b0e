// What a voter is shown once they have a receipt, or can have none, and keeping that true while the poll goes on.

import { pause } from "../../module/net/gateways.js";
import { Refusal } from "../../module/refusal.js";
import { now } from "./clock.js";
import { isGood } from "./screens.js";
import { stateAt } from "./storage.js";
import { askEveryMs, lastMinuteMs, lookupWaitMs } from "./visit.js";

/** @import { Receipt } from "../../module/quorumglass.js" */
/** @import { Parts, Visit } from "./visit.js" */

/** @typedef {{kind: string, receipt: Receipt}} Last is a receipt, with one of the kinds that screens.js lists. */

/** Returns that of the link which cast its ballot. @type {(receipt: Receipt) => number} */
export const generationOf = (receipt) => JSON.parse(receipt.file).row?.row.generation ?? 0;

export class Ending {
  #visit;
  #parts;
  /** @type {Last | undefined} */
  #last;
  /** When its receipt was last known to be the latest. */
  #refreshedMs = 0;

  /**
   * @param {Visit} visit
   * @param {Parts} parts
   */
  constructor(visit, parts) {
    this.#visit = visit;
    this.#parts = parts;
  }

  get hasReceipt() {
    return Boolean(this.#last);
  }

  /** What was last shown, if there is a receipt. */
  get last() {
    return /** @type {Last} */ (this.#last);
  }

  /**
   * Takes a receipt that is not to be shown, since it is being replaced.
   * @type {(kind: string, receipt: Receipt) => void}
   */
  hold(kind, receipt) {
    [this.#visit.isCast, this.#last] = [true, { kind, receipt }];
  }

  /** Near the close a gateway of version 3.1 takes a look-up for a voter who may want a change, and the result could warn of them. */
  refreshIfDue() {
    const isDue = this.isShown && performance.now() > this.#refreshedMs + askEveryMs && now() < this.#visit.poll.closesMs - lastMinuteMs;
    if (isDue) this.#visit.guard(() => this.refresh());
  }

  get isShown() {
    return this.#visit.isCast && !this.#visit.isSending && this.hasReceipt;
  }

  /**
   * Takes the receipt or the proved revocation that leaves this link no vote.
   * @type {(fate: Receipt | Refusal) => unknown}
   */
  preclude(fate) {
    const visit = this.#visit;
    if (!(fate instanceof Refusal)) return this.#parts.amending.wasUnderWay(fate) ? this.#parts.amending.beginAgain("used", fate) : this.finish("used", fate);
    visit.forget();
    visit.circumstances.onWithdrawn?.();
    visit.screens?.refused(fate, visit.poll);
  }

  /** For a voter who cannot vote now, but may have. */
  async lookUp(kind = this.#visit.pass ? "used" : "found") {
    const visit = this.#visit;
    if (visit.pass && visit.poll.failure) {
      visit.forget();
      return visit.screens?.failed(visit.poll);
    }
    const receipt = await visit.network.findReceipt(visit.voter.poll, visit.voter.serial, visit.retrying);
    if (receipt) return this.finish(kind, receipt);
    // Only the device that sent a ballot can know whether it came in time.
    throw Object.assign(new Refusal(visit.pass ? "TooLate" : "NoReceipt", "the ledger has no receipt for this voter"), { wasLookedUp: Boolean(visit.pass) });
  }

  /**
   * A reset of the network may have lost the ballot since. While that cannot be learnt, the receipt stands.
   * @param {Receipt} kept
   */
  async showKept(kept) {
    const visit = this.#visit;
    visit.isCast = true;
    const current = visit.network.currentReceipt(kept).catch(() => kept);
    const own = visit.circumstances.isRevisited && !this.#parts.steps.hasBegun ? "earlier" : "counted";
    const show = (/** @type {Receipt | null} */ receipt) => {
      if (receipt) return this.finishOld(receipt.fingerprint === kept.fingerprint ? own : "used", receipt);
      visit.screens?.lost(visit.poll, kept);
    };
    const first = await Promise.race([current, pause(lookupWaitMs).then(() => kept)]);
    show(first);
    if ((await current) !== first) show(await current);
  }

  /** @type {(kind: string, receipt: Receipt) => unknown} */
  finish(kind, receipt) {
    if (generationOf(receipt) > (this.#visit.voter.generation ?? Infinity)) return this.preclude(new Refusal("Revoked", "a newer link has voted in this one's place"));
    this.#last = { kind, receipt };
    this.show();
  }

  /**
   * For a receipt that is not fresh, whose ballot may have been replaced since. It holds while that cannot be learnt.
   * @type {(kind: string, receipt: Receipt) => Promise<void>}
   */
  async finishOld(kind, receipt) {
    this.finish(kind, receipt);
    if (this.hasReceipt) await this.refresh();
  }

  async refresh() {
    const { receipt } = this.last;
    this.#refreshedMs = performance.now();
    if (receipt.isFinal || (receipt.turn ?? Infinity) >= this.#visit.poll.changes) return;
    const last = await this.#visit.network.findReceipt(receipt.poll, receipt.serial, { needsNoWarning: () => true }).catch(() => this.#keptLater()).catch(() => null);
    if (this.isShown && this.last.receipt === receipt && this.learn(last)) this.show();
  }

  #keptLater() {
    const file = this.#visit.drawer.readLater();
    const later = file && this.#visit.network.checkReceipt(file);
    return later && this.#visit.poll.owns(later) ? later : null;
  }

  /**
   * Takes a gateway's last receipt for the ending's, if it is news.
   * @param {Receipt | null | undefined} last
   */
  learn(last) {
    const { kind, receipt } = this.last;
    const isLater = (last?.turn ?? 0) > (receipt.turn ?? 0);
    if (!last || (!isLater && !last.isFinal)) return false;
    if (isLater && this.#visit.drawer.read().receipt) this.#visit.drawer.writeLater(last.file);
    this.#last = { kind: isLater && (kind === "counted" || kind === "earlier") ? "replaced" : kind, receipt: last };
    return true;
  }

  show = () => {
    const visit = this.#visit;
    const [{ kind, receipt }, { changes, stage }] = [this.last, visit.poll];
    visit.changer.stop();
    visit.forget();
    const forgetCode = () => {
      visit.changer.forgetCode();
      this.show();
    };
    const begin = () => {
      history.replaceState(stateAt(0), "");
      return this.#parts.amending.begin();
    };
    if (visit.isWithdrawn) visit.circumstances.onWithdrawn?.();
    // Only the link that cast a ballot can change it, and only until that link is ended.
    const bar = visit.pass && (generationOf(receipt) < (visit.voter.generation ?? 0) ? "relinked" : visit.isWithdrawn && "withdrawn");
    if (bar) return visit.screens?.receipt(bar, visit.poll, receipt, { isInHall: visit.circumstances.isInHall });
    // This device's code need not be that of a ballot which was cast elsewhere.
    const code = kind === "used" ? undefined : visit.changer.code;
    const offer = { isFinal: receipt.isFinal || (receipt.turn ?? 0) >= changes, isOpen: stage === "Voting" && !visit.isCounting, begin: visit.pass && begin, forgetCode, code };
    this.#refreshedMs = performance.now();
    if (changes > 0 && !offer.isFinal && (stage === "Voting" || stage === "Decrypting") && visit.screens) visit.follow();
    const shortfall = isGood(kind) ? visit.sheet.shortfallOf(receipt) : kind === "used" && visit.sheet.hasChangeAfter(receipt) && "unchanged";
    const isOutdated = (shortfall || kind) === "unchanged" && visit.sheet.isOutdatedBy(receipt);
    visit.screens?.receipt(isOutdated ? "outdated" : shortfall || kind, visit.poll, receipt, { offer: changes > 0 && offer, wasRefused: visit.wasRefused && kind === "used", isInHall: visit.circumstances.isInHall });
  };
}
