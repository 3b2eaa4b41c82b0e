// The answers that a voter is giving, and the memory that some were given and never cast.
// While there is that memory, no receipt may pass for theirs.

import { newDraft } from "../form/form.js";

/** @import { Poll, Receipt } from "../../module/quorumglass.js" */
/**
 * @typedef {{turn: number, code: string, castMs?: number, notice?: import("../../module/quorumglass.js").Notice}} Unseen is a change of a ballot that has yet to come. It has a time while it is cast, and may then replace no ballot that is counted after that.
 * @typedef {{turn?: number, draft?: object[], isTouched?: boolean, unseen?: Unseen, doubt?: string}} State
 */

export class Sheet {
  /** @type {import("./storage.js").Drawer | undefined} */
  #drawer;
  /** @type {State} The turn is that of the ballot which the draft is for. */
  #state;

  /** @param {import("./storage.js").Drawer} drawer */
  constructor(drawer) {
    this.#drawer = drawer;
    const { turn, draft, isTouched, unseen, doubt } = drawer.readSheet() ?? {};
    this.#state = { turn, draft, isTouched, unseen, doubt };
  }

  /** The form edits it in place. */
  get draft() {
    return this.#state.draft;
  }

  get unseen() {
    return this.#state.unseen;
  }

  /** Why answers that were cast as a change are under review again: "overtaken" or "first". */
  get doubt() {
    return this.#state.doubt;
  }

  /** @param {string} [doubt] */
  keepDoubt(doubt) {
    this.#write({ ...this.#state, doubt });
  }

  /** @param {Unseen} [unseen] */
  keepUnseen(unseen) {
    this.#write({ ...this.#state, unseen });
  }

  /** Its turn is not known, so until this device hands in a ballot, no receipt is its own. @param {Poll} poll */
  castUnseen({ changes }) {
    this.keepUnseen(this.unseen && { ...this.unseen, castMs: Date.now() });
    this.#drawer?.writeBegun(changes + 1);
    this.#drawer?.writeClick("unseen", this.unseen?.castMs);
  }

  /** Keeps a change's answers for a link that has not voted. */
  makeFirst() {
    this.#write({ ...this.#state, turn: 0, unseen: undefined });
    this.#drawer?.writeBegun(undefined);
  }

  get isTouched() {
    return Boolean(this.#state.isTouched);
  }

  /** Whether this tab is in the middle of replacing a receipt's ballot, or a later one. @param {Partial<Receipt>} [receipt] */
  isChanging({ turn = 0 } = {}) {
    return Boolean(this.draft) && (this.#state.turn ?? 0) > turn;
  }

  /** Carries on with the draft, if there is one. @type {(poll: Poll, turn: number) => void} */
  begin(poll, turn) {
    this.#write({ turn, draft: this.draft ?? newDraft(poll), isTouched: Boolean(this.draft) && this.isTouched, unseen: this.unseen, doubt: this.doubt });
  }

  /** @param {Poll} poll */
  wipe(poll) {
    this.#write({ ...this.#state, draft: newDraft(poll) });
  }

  /** Saves what the voter has done. That a change was begun outlasts the tab, since its old receipt does. */
  touch() {
    this.#write({ ...this.#state, isTouched: true });
    if (this.#state.turn) this.#drawer?.writeBegun(this.#state.turn);
  }

  /** Gives the answers up to a ballot. What it returns takes them back. */
  handIn() {
    const before = { ...this.#state, unseen: undefined, doubt: undefined };
    this.#drawer?.writeClick("unseen", undefined);
    this.#write({});
    this.#drawer?.writeBegun(before.turn || undefined);
    return () => this.#write(before);
  }

  /** Forgets the answers, but not that there were some. */
  drop() {
    this.#write({ isTouched: this.isTouched || undefined });
  }

  /** Leaves what is saved to the next sheet for this poll. */
  detach() {
    this.#drawer = undefined;
  }

  /** For a voter who has chosen to keep their last ballot. */
  abandon() {
    this.#write({});
    this.#drawer?.writeBegun(undefined);
    this.#drawer?.writeClick("unseen", undefined);
  }

  /** Whether this device has begun a change that a receipt does not show. @param {Receipt} receipt */
  hasChangeAfter({ turn = 0 }) {
    return (this.#drawer?.readBegun() ?? 0) > turn;
  }

  /** Whether the voter has chosen, in any tab, to keep their vote since this one cast its change. */
  get isCalledOff() {
    return (this.#drawer?.readClick("kept") ?? 0) >= (this.unseen?.castMs ?? Infinity);
  }

  /** Whether a receipt's ballot was counted after this device cast a change that had no ballot. @param {Receipt} receipt */
  isOutdatedBy({ countedMs }) {
    return countedMs > (this.#drawer?.readClick("unseen") || Infinity);
  }

  /** Says why a receipt is not that of the voter's latest answers, unless it is. @param {Receipt} receipt */
  shortfallOf(receipt) {
    if (this.hasChangeAfter(receipt)) return "unchanged";
    return this.isTouched ? "unsent" : undefined;
  }

  /** @param {State} state */
  #write(state) {
    this.#state = state;
    this.#drawer?.writeSheet(state);
  }
}
