// One member's part of an election. Each contest's signed details list all the contests, so no gateway can add, swap or hide one unnoticed.

/* eslint-disable no-unused-labels -- the voting page is built without what is FOR_PROGRAMS */

import { toHex, utf8 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { meetsLimits } from "../records.js";
import { Refusal } from "../refusal.js";

/** @import { Answer, Contest, Poll } from "../quorumglass.js" */
/** @typedef {{nonce?: string, title?: string, description?: string, contests: {title?: string, limits?: object[]}[]}} Message is a details' election. */
/** @typedef {{title?: string, breakdowns?: object[], electorate?: {limits?: object[]}}} Spec */

/** @param {Message} message */
export const digestOf = (message) => toHex(sha256(utf8(JSON.stringify(message))));

/**
 * Whether a poll has the title and the electorate of the contest that its details say it is.
 * @type {(spec: Spec, message: Message, place: number) => boolean}
 */
export function isContest(spec, { contests }, place) {
  const contest = contests?.[place];
  return Boolean(contest) && contest.title === spec.title && JSON.stringify(contest.limits ?? []) === JSON.stringify(spec.electorate?.limits ?? []);
}

export class Election {
  #pass;
  #otherTitles;

  /**
   * @param {Message} message
   * @param {Spec} spec that of any of its polls
   * @param {string} pass
   * @param {number} cell the pass's
   */
  constructor(message, { breakdowns }, pass, cell) {
    const all = message.contests.map(({ title = "", limits }, place) => ({ place, title, isOwn: meetsLimits(limits, breakdowns, cell) }));
    this.id = digestOf(message);
    this.nonce = message.nonce;
    this.title = message.title ?? "";
    this.description = message.description ?? "";
    /** @type {Contest[]} */
    this.contests = all.filter(({ isOwn }) => isOwn).map(({ place, title }) => ({ place, title }));
    this.#otherTitles = new Set(all.filter(({ isOwn }) => !isOwn).map(({ title }) => title));
    this.#pass = pass;
  }

  /** @param {string} title */
  hasOthersContest(title) {
    return this.#otherTitles.has(title);
  }

  /** The member's contests that have no poll, or only one that failed before it opened, and may have been asked for again. */
  get sought() {
    return this.contests.filter(({ poll }) => !poll || (poll.stage === "Failed" && !poll.hasOpened));
  }

  /**
   * Takes a proved record of one of the member's contests. It refuses a second poll for it that has opened too.
   * @type {(place: number, poll: Poll) => boolean}
   */
  take(place, poll) {
    const contest = /** @type {Contest} */ (this.contests.find((own) => own.place === place));
    const { poll: held } = contest;
    if (held?.hasOpened && held.id !== poll.id) return !poll.hasOpened;
    if (!held || poll.hasOpened || (poll.id >= held.id && !held.hasOpened)) contest.poll = poll;
    return true;
  }

  /**
   * @param {(Answer[] | null)[]} answers
   * @param {{code?: string, replaces?: (string | undefined)[]}} [change]
   */
  async makeBallots(answers, { code, replaces = [] } = {}) {
    FOR_PROGRAMS: {
      if (answers?.length !== this.contests.length) throw new Refusal("InvalidAnswer", `this member's ballot takes the answers of ${this.contests.length} contests`);
      const missing = this.contests.find(({ poll }, i) => !poll && answers[i]);
      if (missing) throw new Refusal("TooEarly", `no gateway shows the contest "${missing.title}", which may not have been launched yet`);
      return Promise.all(this.contests.map(async ({ poll, title }, i) => {
        try {
          return poll && answers[i] && poll.failure !== "Cancelled" ? await poll.makeBallot(this.#pass, answers[i], { code, replaces: replaces[i] }) : null;
        } catch (error) {
          throw error instanceof Refusal ? Object.assign(error, { message: `${error.message}, in "${title}"` }) : error;
        }
      }));
    }
  }
}
