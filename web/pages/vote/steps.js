// The questions and their review. Each step is an entry in the browser's history, so that Back and a reload do what the voter expects.

import { orderOf } from "../../module/net/order.js";
import { h } from "../common/dom.js";
import { answersOf } from "../form/form.js";
import { now } from "./clock.js";
import { stateAt } from "./storage.js";
import { fetchTexts, shown } from "./texts.js";
import { lastMinuteMs } from "./visit.js";

/** @import { Answer, Ballot } from "../../module/quorumglass.js" */
/** @import { Parts, Visit } from "./visit.js" */

export class Steps {
  #visit;
  #parts;
  #hasBegun = false;
  /** Counted so that a ballot which took long is not shown after later answers. */
  #showings = 0;
  /** @type {((value?: unknown) => void) | undefined} */
  #onFirstAnswer;
  /** @type {{madeOf: unknown[], ballot: Promise<Ballot>} | undefined} A ballot that was begun before its review, and has not been shown. */
  #ahead;

  /**
   * @param {Visit} visit
   * @param {Parts} parts
   */
  constructor(visit, parts) {
    this.#visit = visit;
    this.#parts = parts;
  }

  get hasBegun() {
    return this.#hasBegun;
  }

  /** Settles once the voter begins to answer. */
  firstAnswer() {
    return new Promise((resolve) => (this.#onFirstAnswer = resolve));
  }

  followHistory() {
    addEventListener("popstate", () => this.#hasBegun && this.show());
  }

  async begin() {
    const visit = this.#visit;
    this.#hasBegun = true;
    visit.sheet.begin(visit.poll, visit.changer.turn);
    visit.follow();
    await this.show();
    // A prover that did not load is tried again for the real ballot.
    await visit.opened.warmUp().catch(() => {});
  }

  #answers() {
    return answersOf(shown(this.#visit.poll).questions, this.#visit.sheet.draft);
  }

  /** Conditions that come late may skip a question whose answer is under review. The voter then sees the form again. */
  checkReview() {
    if (!this.#hasBegun || this.#visit.isCast || !history.state?.step || this.#answers()) return;
    this.show();
  }

  /** Begins the ballot of the answers so far, while the voter is busy with another contest. */
  workAhead() {
    const visit = this.#visit;
    const answers = this.#hasBegun && !visit.isCast && !visit.sheet.unseen && this.#answers();
    if (answers) this.#ballotOf(answers).catch(() => (this.#ahead = undefined));
  }

  /** @param {Answer[]} answers */
  #ballotOf(answers) {
    const { opened, pass, changer, poll } = this.#visit;
    const terms = changer.termsIn(poll);
    const madeOf = [opened, terms.code, terms.replaces, JSON.stringify(answers)];
    if (!this.#ahead?.madeOf.every((part, i) => part === madeOf[i])) this.#ahead = { madeOf, ballot: opened.makeBallot(pass, answers, terms) };
    return this.#ahead.ballot;
  }

  /** Shows the step that the history is at. Every review is of a new ballot. */
  show = () => this.#visit.guard(async () => {
    const visit = this.#visit;
    if (visit.isCast) return;
    const showing = ++this.#showings;
    const answers = history.state?.step > 0 && this.#answers();
    if (!answers) return this.#ask();
    this.#connectEarly();
    visit.screens?.encrypting?.();
    const making = visit.sheet.unseen ? undefined : this.#ballotOf(answers);
    this.#ahead = undefined;
    const ballot = await making;
    const step = history.state?.step;
    if (visit.isCast || !step || showing !== this.#showings) return;
    const challenge = () => {
      history.pushState(stateAt(step + 1), "");
      visit.screens?.challenged(visit.poll, answers, ballot, ballot?.challenge(), () => {
        visit.sheet.wipe(visit.poll);
        history.go(-step - 1);
      });
    };
    const changesLeft = visit.poll.changes - visit.changer.turn;
    const cast = () => visit.guard(() => (ballot ? this.#parts.sender.cast(ballot) : this.#parts.amending.castUnseen()));
    visit.screens?.review(visit.poll, answers, ballot, { cast, change: () => history.go(-step), challenge, changesLeft, doubt: visit.sheet.doubt, keep: this.#parts.amending.keep });
  });

  /** A gateway that is silent for a second is passed over, and a new connection could take that long. Near a close the stub goes to two. */
  #connectEarly() {
    const { gateways, stripe, earliestCloseMs } = this.#visit.poll;
    const needed = now() < earliestCloseMs - lastMinuteMs ? 1 : 2;
    for (const number of orderOf(this.#visit.voter.poll, this.#visit.voter.serial, stripe, gateways.length).slice(0, needed)) {
      document.head.append(h("link", { rel: "preconnect", href: gateways[number], crossorigin: true }));
    }
  }

  #ask() {
    const visit = this.#visit;
    const onChange = () => {
      this.#onFirstAnswer?.();
      visit.sheet.touch();
    };
    const onSubmit = () => {
      onChange();
      history.pushState(stateAt((history.state?.step ?? 0) + 1), "");
      return this.show();
    };
    const keep = (this.#parts.ending.hasReceipt || visit.sheet.unseen) && this.#parts.amending.keep;
    const goOn = visit.mayHaveVoted && visit.poll.changes > 0 && this.#parts.amending.goOn;
    const fetchDetails = visit.poll.hasDetails && (() => fetchTexts(visit.network, visit.poll.id).then(() => shown(visit.poll).details));
    visit.screens?.questions(visit.poll, visit.voter, visit.sheet.draft, { onChange, onSubmit, keep, goOn, fetchDetails });
  }
}
