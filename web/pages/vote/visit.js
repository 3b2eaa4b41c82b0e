// What all the parts of a booth share: whose it is, where they have got to, and what is done when something goes wrong.

import { Changer } from "./changer.js";
import { followWhileShown } from "./news.js";
import { isFinal } from "./refusals.js";
import * as screens from "./screens.js";
import { Sheet } from "./sheet.js";
import { Drawer, forgetPass } from "./storage.js";

/** @import { Network, Poll, Refusal, Voter } from "../../module/quorumglass.js" */
/** @import { Tracker } from "./tracker.js" */

/** @typedef {Pick<typeof screens, "tell" | "unreachable" | "aboutToOpen" | "questions" | "askForCode" | "review" | "challenged" | "sending" | "receipt" | "lost" | "failed" | "refused"> & {encrypting?(): void}} Screens */

/**
 * @typedef {object} Circumstances
 * @property {Poll} [poll] if it has been fetched
 * @property {boolean} [isNew] if it has only just opened
 * @property {boolean} [isRevisited] if Back led here
 * @property {boolean} [isInHall]
 * @property {number} [lookUpWaitMs] how long the form waits to hear whether the link has voted, if not as usual
 * @property {() => void} [onWithdrawn]
 * @property {() => void} [onSend] is called as a ballot sets out
 * @property {Screens} [screens] in place of the page's own, for a contest that is part of a ballot
 * @property {() => string} [newCode] gives the change code for a first ballot
 * @property {(roll: NonNullable<Refusal["standingRoll"]>) => void} [onStandingRoll] takes over if the number is a roll's
 */

/**
 * A voter goes from any of these to any other.
 * @typedef {object} Parts
 * @property {import("./steps.js").Steps} steps
 * @property {import("./sender.js").Sender} sender
 * @property {import("./ending.js").Ending} ending
 * @property {import("./amending.js").Amending} amending
 * @property {() => Promise<void>} admit shows the questions, unless the link turns out to have voted
 */

/** How long the form waits to hear that the link has voted, and a kept receipt that it is void, once it could be shown. */
export const lookupWaitMs = 1000;
/** How often a form asks whether its close has moved. A large poll has too many open for each to hold a connection. */
export const askEveryMs = 15_000;
export const lastMinuteMs = 60_000;

export class Visit {
  /** @type {Screens | undefined} A booth that has been left has none. */
  screens;
  /** @type {Tracker | undefined} Set once the poll has been fetched, and so before any part but the booth has work. */
  tracker;
  /** Once a ballot has been cast, here or elsewhere, only a change leads back to the questions. */
  isCast = false;
  isSending = false;
  /** The last ballot that was sent from here is not known to count. */
  isUncounted = false;
  /** A first ballot that was sent from here has been refused, for one that was cast elsewhere. */
  wasRefused = false;
  /** The link has been ended since it voted. */
  isWithdrawn = false;
  /** The poll is said to have closed. */
  isCounting = false;
  /** The look-up of whether the link has voted is still unanswered. */
  mayHaveVoted = true;
  /** A voter who has gone on without their last ballot is not held up by a look-up that fails. */
  hasGoneOn = false;
  /** @type {(() => Promise<void>) | undefined} Set for a ballot that could not be saved, which a reload would lose. */
  sendAgain;
  needsNoWarning = () => this.hasGoneOn;
  retrying = { onRetry: () => this.screens?.unreachable(), needsNoWarning: this.needsNoWarning };
  #hear;
  /** @type {AbortController | undefined} */
  #following;

  /**
   * @param {Network} network
   * @param {Voter} voter
   * @param {string} pass is empty if there is none
   * @param {Circumstances} circumstances
   * @param {Parameters<typeof followWhileShown>[3]} hear takes each list of the roll's polls
   */
  constructor(network, voter, pass, circumstances, hear) {
    this.network = network;
    this.voter = voter;
    this.pass = pass;
    this.circumstances = circumstances;
    this.screens = circumstances.screens ?? screens;
    this.#hear = hear;
    this.drawer = new Drawer(network, voter);
    this.sheet = new Sheet(this.drawer);
    this.changer = new Changer(network, this.drawer, pass, circumstances.newCode);
  }

  get poll() {
    return /** @type {Poll} */ (this.tracker?.poll);
  }

  /** The poll as it was while it took ballots. */
  get opened() {
    return /** @type {Poll} */ (this.tracker?.opened);
  }

  /** Keeps a form, or a receipt that may be replaced, up with its poll. A hall does that for its booths. */
  follow() {
    if (this.circumstances.isInHall) return;
    this.stopFollowing();
    this.#following = new AbortController();
    followWhileShown(this.network, this.poll.roll, { signal: this.#following.signal, everyMs: askEveryMs }, this.#hear);
  }

  stopFollowing() {
    this.#following?.abort();
  }

  /**
   * Runs an action, so that whatever goes wrong ends in plain words.
   * @param {() => unknown} action
   */
  async guard(action) {
    try {
      await action();
    } catch (thrown) {
      const [error, { onStandingRoll, onWithdrawn }] = [/** @type {Refusal} */ (thrown), this.circumstances];
      if (error.standingRoll && onStandingRoll) return onStandingRoll(error.standingRoll);
      if (isFinal(error)) this.forget();
      if (isFinal(error) && error.reason === "Revoked") onWithdrawn?.();
      this.screens?.refused(error, this.poll, this.sendAgain);
    }
  }

  /** Ends the voter's turn. A standing roll's pass is kept for its next poll. */
  forget() {
    [this.isCast, this.isSending] = [true, false];
    if (this.pass && !this.circumstances.isInHall) forgetPass();
    this.sheet.drop();
    this.stopFollowing();
  }
}
