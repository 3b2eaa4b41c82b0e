// Stands in for the page's screens at one contest's booth. It notes what the booth would show, for the one screen of the whole ballot.

import { shown } from "../texts.js";

/** @import { Poll, Result } from "../../../module/quorumglass.js" */
/** @import { Booth } from "../booth.js" */

/** @typedef {{name: string, [part: string]: any}} View has the name of one of screens.js's functions, and what that was given. */

/**
 * The election's texts in the voter's language, from the first of its contests that has them.
 * @type {(ballot: import("./ballot.js").Ballot) => {title: string, description: string, logo?: string}}
 */
export function headOf({ election, all }) {
  const polls = all.flatMap(({ poll }) => (poll ? shown(poll) : []));
  const textOf = (/** @type {"title" | "description"} */ which) => polls.map((poll) => (all[0].contest.isAlone ? poll : poll.election)?.[which]).find((text) => text && text !== election[which]) ?? election[which];
  return { title: textOf("title"), description: textOf("description"), logo: polls.find(({ logo }) => logo)?.logo };
}

export class Desk {
  /** @type {View} It is "missing" while the contest has no poll, and "opening" until its booth has shown anything. */
  view = { name: "missing" };
  /** The booth is at work, and will soon show something else. */
  isPending = false;
  /** @type {{poll?: Poll, result?: Result, isCounting?: boolean, isLocked?: boolean, goOn?: () => void}} */
  news = {};
  /** @type {Booth | undefined} */
  booth;
  /** That of the booth's poll. */
  id = 0;

  /**
   * @param {import("../proxies.js").Vote} contest
   * @param {() => void} onChange
   */
  constructor(contest, onChange) {
    this.contest = contest;
    const show = (/** @type {View} */ view) => {
      [this.view, this.isPending] = [view, false];
      onChange();
    };
    /** @type {import("../visit.js").Screens} */
    this.screens = {
      tell: (more) => {
        Object.assign(this.news, more);
        onChange();
      },
      encrypting: () => void (this.isPending = true),
      unreachable: () => void (this.view.name === "unreachable" || show({ name: "unreachable" })),
      aboutToOpen: (poll) => show({ name: "aboutToOpen", poll }),
      questions: (poll, voter, draft, handlers) => show({ name: "questions", poll, voter, draft, ...handlers }),
      askForCode: (attempt, keep) => show({ name: "askForCode", attempt, keep }),
      review: (poll, answers, ballot, handlers) => show({ name: "review", poll, answers, ballot, ...handlers }),
      challenged: (...given) => show({ name: "challenged", given }),
      sending: (poll, state, circumstances) => show({ name: "sending", poll, state, ...circumstances }),
      receipt: (kind, poll, receipt, circumstances) => show({ name: "receipt", kind, poll, receipt, ...circumstances }),
      lost: (poll, receipt) => show({ name: "lost", poll, receipt }),
      failed: (poll) => show({ name: "failed", poll }),
      refused: (error, poll, sendAgain) => show({ name: "refused", error, poll, sendAgain }),
    };
  }

  /** The latest record of it. */
  get poll() {
    return /** @type {Poll} */ (this.news.poll ?? this.view.poll ?? this.contest.poll);
  }

  get title() {
    const { whose, isAlone } = this.contest;
    return [whose?.(), !isAlone && (this.poll ? shown(this.poll).title : this.contest.title)].filter(Boolean).join(" · ");
  }
}
