// A member's contests, and those of any proxies that they hold, as one ballot. Each has an ordinary booth, which casts, keeps and changes its vote.
// This only chooses the one screen that they share, and passes each tap on to them all.

import { newChangeCode } from "../../../module/quorumglass.js";
import { tell } from "../frame.js";
import { askForCode, challenged, eyebrow, opening } from "../screens.js";
import { stateAt } from "../storage.js";
import { questions, review } from "./ballot.js";
import { Desk } from "./desk.js";
import { confirmation, sending, titlesOf } from "./fates.js";

/** @import { AgendaItem } from "../../../module/quorumglass.js" */
/** @import { Booth } from "../booth.js" */
/** @import { Giver, Sitting } from "../proxies.js" */
/** @import { View } from "./desk.js" */

/** @typedef {(poll: number, more: import("../visit.js").Circumstances, giver?: Giver) => Booth} MakeBooth */

/** The screen is that of the first of these at which any booth is. With none, it is the confirmation. */
const steps = ["sending", "askForCode", "challenged", "questions", "review"];

export class Contests {
  #election;
  #boothOf;
  #desks;
  /** What the screen was last drawn from. @type {unknown[]} */
  #drawn = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #redraw;
  /** The contest that the voter last touched. @type {Desk | undefined} */
  #touched;
  #hasLeft = false;

  /**
   * @param {Sitting} election
   * @param {MakeBooth} boothOf
   */
  constructor(election, boothOf) {
    this.#election = election;
    this.#boothOf = boothOf;
    this.#desks = election.contests.map((contest) => new Desk(contest, this.#drawSoon));
  }

  get #booths() {
    return this.#desks.flatMap(({ booth }) => booth ?? []);
  }

  enter() {
    this.takeNewContests([]);
  }

  /** Opens a booth for each contest whose poll has been found since. @param {AgendaItem[]} items */
  takeNewContests(items) {
    const newCode = () => this.#booths.find(({ code }) => code)?.code ?? newChangeCode();
    for (const desk of this.#desks) {
      const { poll } = desk.contest;
      if (!poll || poll.id === desk.id) continue;
      desk.booth?.leave();
      // An open poll's booth soon has something to show. Any other may be slow to learn whether the link voted.
      const isPending = (items.find(({ id }) => id === poll.id) ?? poll).stage === "Voting";
      const booth = this.#boothOf(poll.id, { screens: desk.screens, newCode }, desk.contest.giver);
      Object.assign(desk, { id: poll.id, view: { name: "opening" }, isPending, booth });
      booth.enter();
    }
    this.#drawSoon();
  }

  /** @param {AgendaItem[]} items */
  hear(items) {
    for (const booth of this.#booths) booth.hear(items);
  }

  get isBusy() {
    return this.#booths.some(({ isBusy }) => isBusy);
  }

  get hasUnsavedBallot() {
    return this.#booths.some(({ hasUnsavedBallot }) => hasUnsavedBallot);
  }

  /** @param {AgendaItem} item */
  yieldsTo(item) {
    return this.#booths.every((booth) => !booth.isBusy || booth.yieldsTo(item));
  }

  leave() {
    this.#hasLeft = true;
    for (const booth of this.#booths) booth.leave();
    tell({ goOn: undefined });
  }

  /** One tap or one Back reaches the booths one after another, and the screen is drawn once they all have it. */
  #drawSoon = () => {
    this.#redraw ??= setTimeout(() => this.#draw());
  };

  #draw() {
    clearTimeout(this.#redraw);
    this.#redraw = undefined;
    if (this.#hasLeft) return;
    const ways = this.#desks.flatMap(({ news }) => news.goOn ?? []);
    tell({ goOn: ways.length > 0 && (() => ways.forEach((goOn) => goOn())) });
    const step = steps.find((name) => this.#at(name).length > 0);
    if (step !== "sending" && this.#desks.some(({ isPending }) => isPending)) return;
    if (step === "questions" && this.#at("review").length > 0) return this.#goBack();
    // What the other contests have come to is a live part of a step's screen, so that the voter keeps their place.
    const desks = step ? this.#at(step) : this.#desks;
    const drawn = step === "sending" ? [desks.some(({ view }) => view.state === "retrying")] : desks.flatMap(({ view, poll }) => [view, !step && poll?.failure]);
    if (drawn.length === this.#drawn.length && drawn.every((part, i) => part === this.#drawn[i])) return;
    this.#drawn = drawn;
    this.#show(step, desks);
  }

  /** @param {string} name */
  #at(name) {
    return this.#desks.filter(({ view }) => view.name === name);
  }

  /** For a review that lacks a contest's answers, as when that has only now opened. */
  #goBack() {
    history.replaceState(stateAt(0), "");
    for (const { booth } of this.#at("review")) booth?.showStep();
  }

  /** @type {(step: string | undefined, desks: Desk[]) => void} */
  #show(step, desks) {
    const ballot = { election: this.#election, all: this.#desks, desks };
    const views = desks.map(({ view }) => view);
    const keep = () => this.#together(desks, (view) => view.keep?.());
    if (step === "sending") sending(ballot);
    else if (step === "askForCode") askForCode((code) => this.#together(desks, (view) => view.attempt(code)), keep, () => eyebrow(titlesOf(desks)));
    else if (step === "challenged") challenged(.../** @type {Parameters<typeof challenged>} */ (views[0].given));
    else if (step === "questions") questions(ballot, { onTouch: this.#noteTouch, onSubmit: () => this.#submit(desks), keep });
    else if (step === "review") review(ballot, { cast: () => this.#together(desks, (view) => view.cast()), keep });
    else if (views.some(({ name }) => name === "opening")) opening();
    else confirmation(ballot, (changeable) => this.#together(changeable, (view) => view.offer.begin()));
  }

  /**
   * Passes a tap on, and keeps the screen until each booth has answered it.
   * @type {(desks: Desk[], action: (view: View) => unknown) => Promise<void>}
   */
  async #together(desks, action) {
    await Promise.all(desks.map(async (desk) => {
      const { view } = desk;
      desk.isPending = true;
      await action(view);
      if (desk.view === view) desk.isPending = false;
    }));
    this.#draw();
  }

  /** A contest's ballot is made while the voter answers the next, so that their tap waits for only one. @param {Desk} desk */
  #noteTouch = (desk) => {
    if (this.#touched !== desk) this.#touched?.booth?.workAhead();
    this.#touched = desk;
  };

  /** @param {Desk[]} desks */
  async #submit(desks) {
    for (const { view } of desks) view.onChange?.();
    history.pushState(stateAt((history.state?.step ?? 0) + 1), "");
    await Promise.all(desks.map(({ booth }) => booth?.showStep()));
  }
}
