// Changing a vote: finding the ballot to replace, or going on without it while the network cannot show it.

import { within } from "../../module/net/gateways.js";
import { Refusal } from "../../module/refusal.js";
import { answersOf } from "../form/form.js";
import { whileAwake } from "./awake.js";
import { generationOf } from "./ending.js";
import { isFinal } from "./refusals.js";
import { keepPass, stateAt } from "./storage.js";
import { lookupWaitMs } from "./visit.js";

/** @import { Notice, Receipt, Refusal as Refused, Retrying } from "../../module/quorumglass.js" */
/** @import { Parts, Visit } from "./visit.js" */
/** @import { Unseen } from "./sheet.js" */

export class Amending {
  #visit;
  #parts;
  /** Ends the look-ups that a change has gone on without. */
  #lookingUp = new AbortController();

  /**
   * @param {Visit} visit
   * @param {Parts} parts
   */
  constructor(visit, parts) {
    this.#visit = visit;
    this.#parts = parts;
  }

  /**
   * Whether the page was loaded again in the middle of replacing this receipt's ballot.
   * @param {Receipt} receipt
   */
  wasUnderWay(receipt) {
    return !this.#parts.ending.hasReceipt && this.#visit.pass && this.#visit.poll.stage === "Voting" && this.#visit.sheet.isChanging(receipt);
  }

  /** @type {(kind: string, receipt: Receipt) => Promise<void>} */
  beginAgain(kind, receipt) {
    this.#parts.ending.hold(kind, receipt);
    return this.begin();
  }

  keep = () => this.#visit.guard(() => {
    this.#visit.drawer.writeClick("kept", Date.now());
    return this.#giveUp();
  });

  #giveUp() {
    const { doubt } = this.#visit.sheet;
    if (this.#parts.ending.hasReceipt || this.#visit.sheet.isChanging()) this.#visit.sheet.abandon();
    if (this.#parts.ending.hasReceipt) return this.#parts.ending.finishOld(this.#parts.ending.last.kind, this.#parts.ending.last.receipt);
    return doubt === "overtaken" ? this.#showLast() : this.#startOver();
  }

  #showLast() {
    this.#visit.isCast = true;
    return this.#parts.ending.lookUp();
  }

  /** For a voter who began a change before anything was known of their link. */
  async #startOver() {
    const visit = this.#visit;
    visit.changer.stop();
    [visit.isCast, visit.isSending] = [false, false];
    history.replaceState(stateAt(0), "");
    if (!(await this.#parts.sender.resume())) await (visit.poll.stage === "Voting" ? this.#parts.admit() : this.#parts.ending.lookUp());
  }

  /**
   * Tries this device's code, unless one has been typed.
   * @type {(typed?: string) => Promise<void>}
   */
  begin = (typed) => this.#visit.guard(async () => {
    const visit = this.#visit;
    visit.hasGoneOn = false;
    const findLast = (/** @type {Retrying} */ options) => visit.network.findReceipt(visit.poll.id, visit.voter.serial, options);
    // With the ballot at hand, a ledger that is out must not keep its change from a ticket.
    const isAtHand = visit.changer.keptBallotOf(this.#parts.ending.last.receipt);
    this.#parts.ending.learn(await (isAtHand ? within(lookupWaitMs, undefined, (/** @type {AbortSignal} */ signal) => findLast({ signal })).catch(() => null) : this.orGoOn(findLast, typed)));
    const { kind, receipt: last } = this.#parts.ending.last;
    if (generationOf(last) !== (visit.voter.generation ?? 0)) return this.#parts.ending.finish(kind, last);
    if (last.isFinal) return this.#parts.ending.finish(kind === "replaced" ? kind : visit.sheet.isTouched ? "unchanged" : "stands", last);
    const fits = await this.orGoOn((options) => visit.changer.start(visit.opened, last, typed, options), typed);
    if (!fits) return typed === undefined && visit.screens?.askForCode(this.begin, this.keep);
    if (!visit.screens) return;
    visit.isCast = false;
    keepPass(visit.pass);
    this.#checkLink();
    await this.#parts.steps.begin();
  });

  /** Stops a change by a link that has been ended. The change does not wait for this, since the ledger may be out. */
  async #checkLink() {
    const visit = this.#visit;
    visit.isWithdrawn ||= await visit.network.isWithdrawn(visit.pass).catch(() => false);
    if (!visit.isWithdrawn || visit.isCast) return;
    visit.sheet.abandon();
    this.#parts.ending.show();
  }

  /**
   * Gives what a look-up gives. While that is slow, the voter may go on with a change without it, and then this never settles.
   * @type {<T>(lookUp: (options: Retrying) => Promise<T> | T, typed?: string) => Promise<T>}
   */
  async orGoOn(lookUp, typed) {
    const visit = this.#visit;
    const { signal } = this.#lookingUp;
    const timer = setTimeout(() => {
      if (!visit.isCast) visit.screens?.unreachable();
      visit.screens?.tell({ goOn: () => this.goOn(typed) });
    }, lookupWaitMs);
    try {
      return await lookUp({ ...visit.retrying, signal });
    } finally {
      clearTimeout(timer);
      if (signal.aborted) await new Promise(() => {});
      visit.screens?.tell({ goOn: undefined });
    }
  }

  /** @param {string} [typed] */
  goOn = (typed) => {
    const visit = this.#visit;
    visit.hasGoneOn = true;
    this.#lookingUp.abort();
    [this.#lookingUp, visit.isCast] = [new AbortController(), true];
    visit.screens?.tell({ goOn: undefined });
    visit.screens?.askForCode(this.beginUnseen, this.keep);
    return typed && this.beginUnseen(typed);
  };

  /**
   * Begins a change whose parent has not come, or carries on with one that this tab has kept.
   * @type {(code: string, unseen?: Unseen) => Promise<void>}
   */
  beginUnseen = (code, unseen = { code, turn: this.#parts.ending.last?.receipt.turn ?? 0 }) => this.#visit.guard(async () => {
    const visit = this.#visit;
    visit.hasGoneOn = true;
    visit.voter = visit.opened.checkPass(visit.pass);
    if (!visit.screens || !visit.changer.startUnseen(visit.opened, unseen.turn, code)) return;
    visit.sheet.keepUnseen(unseen);
    visit.isCast = false;
    keepPass(visit.pass);
    await (unseen.castMs ? this.castUnseen() : this.#parts.steps.begin());
  });

  /** The change that is being made without its parent. */
  get #unseen() {
    return /** @type {Unseen} */ (this.#visit.sheet.unseen);
  }

  /** Until the change can be made, only this tab has the answers, and the notice that holds their place. */
  async castUnseen() {
    const visit = this.#visit;
    if (visit.isCast) return;
    if (!this.#unseen.castMs) visit.sheet.castUnseen(visit.poll);
    const [unseen, { draft }] = [this.#unseen, visit.sheet];
    [visit.isCast, visit.isSending] = [true, true];
    visit.screens?.sending(visit.poll, "sending", { isSaved: false });
    const options = { code: unseen.code, notice: unseen.notice, beganMs: unseen.castMs, onNotice: (/** @type {Notice} */ notice) => visit.sheet.unseen && visit.sheet.keepUnseen({ ...unseen, notice }) };
    // With this reason the notice is withdrawn, so the result does not warn of a voter who was awaited in vain.
    const waiting = new AbortController();
    const heedOtherTabs = () => visit.sheet.isCalledOff && waiting.abort(new Refusal("NotAllowed", "the voter has kept their vote"));
    addEventListener("storage", heedOtherTabs);
    let made;
    try {
      heedOtherTabs();
      made = await whileAwake(() => visit.network.makeChangeOfLast(visit.opened, visit.pass, answersOf(visit.poll.questions, draft), { ...options, signal: waiting.signal }));
      heedOtherTabs(); // a tab that was frozen may have missed the event
      waiting.signal.throwIfAborted();
    } catch (thrown) {
      const error = /** @type {Refused} */ (thrown);
      if (waiting.signal.aborted) return this.#giveUp();
      if (error.reason === "NotFound") return this.#offerAsFirst();
      if (error.receipt && !error.receipt.isFinal) return this.#offerInPlaceOf(error.receipt.turn ?? 0);
      visit.isUncounted = true;
      if (error.reason === "NotAllowed" || error.receipt || isFinal(error)) return this.#parts.ending.lookUp("unchanged");
      throw error;
    } finally {
      removeEventListener("storage", heedOtherTabs);
    }
    visit.changer.commit();
    await this.#parts.sender.send(made.ballot, { isSaved: visit.drawer.keepBallot(made.ballot), isEarlier: false, takeBack: visit.sheet.handIn() }, made.tickets);
  }

  /**
   * For a change whose parent may be the later vote of the two. It keeps its tickets.
   * @param {number} turn
   */
  #offerInPlaceOf(turn) {
    const visit = this.#visit;
    if (!visit.screens) return undefined;
    const { code, notice } = this.#unseen;
    visit.changer.startUnseen(visit.opened, turn, code);
    visit.sheet.keepUnseen({ turn, code, notice });
    return this.#reviewAgain("overtaken");
  }

  /** For a change that turns out to have nothing to replace. The poll may have ended meanwhile. */
  async #offerAsFirst() {
    const visit = this.#visit;
    visit.tracker?.take(await visit.network.poll(visit.poll.id));
    if (!visit.screens) return;
    visit.changer.stop();
    visit.sheet.makeFirst();
    visit.mayHaveVoted = false;
    await (visit.poll.stage === "Voting" ? this.#reviewAgain("first") : this.#parts.ending.lookUp());
  }

  /** @param {string} doubt */
  #reviewAgain(doubt) {
    [this.#visit.isCast, this.#visit.isSending] = [false, false];
    this.#visit.sheet.keepDoubt(doubt);
    if (!history.state?.step) history.pushState(stateAt(1), "");
    return this.#parts.steps.begin();
  }
}
