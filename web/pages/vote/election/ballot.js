// The questions of a member's contests as one form, and their one review.

import { facts, h, quoted } from "../../common/dom.js";
import { say, sayDate } from "../../common/say.js";
import { answerList, fieldsOf, formOf } from "../../form/form.js";
import { changingNotice, unseenOffer } from "../changing.js";
import { banner, live, redraw, show } from "../frame.js";
import { castButton, cautionsOf, conditionsNotice, dock, doubtNotice, eyebrow, fingerprint, folded, logoOf, organiserOf, reviewButton, secrecyOf, standingIn, timing } from "../screens.js";
import { shown } from "../texts.js";
import { headOf } from "./desk.js";
import { theOthers } from "./fates.js";

/** @import { Desk } from "./desk.js" */
/** @typedef {{election: import("../proxies.js").Sitting, all: Desk[], desks: Desk[]}} Ballot has all the member's contests, and those that are at the screen's step. */

/**
 * Divides what is said of each contest into what holds for all, which is said once, and the rest.
 * @template T
 * @param {Desk[]} desks
 * @param {(desk: Desk) => (T | false)[]} partsOf
 * @returns {{shared: T[], own: T[][]}}
 */
function divide(desks, partsOf) {
  const lists = desks.map((desk) => /** @type {T[]} */ (partsOf(desk).filter(Boolean)));
  const textOf = (/** @type {T} */ part) => h("div", [part]).textContent;
  const texts = lists.map((list) => list.map(textOf));
  const isShared = (/** @type {number} */ i, /** @type {number} */ j) => texts.every((other) => other.includes(texts[i][j]));
  return { shared: lists[0].filter((_, j) => isShared(0, j)), own: lists.map((list, i) => list.filter((_, j) => !isShared(i, j))) };
}

/** @param {Desk[]} desks */
const timesOf = (desks) => divide(desks, ({ poll }) => [timing(poll)].flat());

/** @type {(ballot: Ballot, desk: Desk) => HTMLElement} */
const headingOf = ({ all }, desk) => h("h2.contest",
  all.length > 1 && h("span.eyebrow", say(desk.contest.whose ? "proxy.position" : "election.position", { number: all.indexOf(desk) + 1, count: all.length }), " "), quoted(desk.title));

/** @type {(ballot: Ballot, isChange: boolean) => string} */
const statusOf = ({ all }, isChange) => say(isChange ? "change.notCast" : all.some(({ view }) => view.name === "receipt") ? "election.notCast" : "notCast");

/** Offers a holder's first answers in a poll for their other votes in it. @type {(desks: Desk[], desk: Desk) => HTMLElement | false} */
function sameForAll(desks, desk) {
  const [first, ...others] = desks.filter(({ id }) => id === desk.id);
  const onclick = () => {
    for (const { view } of others) {
      for (const [i, entry] of first.view.draft.entries()) view.draft[i] = { ...JSON.parse(JSON.stringify(entry)), order: view.draft[i].order };
      view.onChange();
    }
    redraw();
  };
  return first === desk && others.length > 0 && h("button.wide", { id: `c${desk.contest.place}-same`, type: "button", onclick }, say("proxy.same"));
}

/**
 * @param {Ballot} ballot
 * @param {{onTouch(desk: Desk): void, onSubmit(): Promise<void>, keep(): void}} handlers
 */
export function questions(ballot, { onTouch, onSubmit, keep }) {
  const { desks } = ballot;
  const views = desks.map(({ view }) => view);
  const isChange = views.some((view) => view.keep);
  const ways = views.flatMap(({ goOn }) => goOn || []);
  const aboutOf = () => divide(desks, ({ poll, view }) => [...organiserOf(poll), [say("poll.closes"), sayDate(poll.closesMs)], ...standingIn(poll, view.voter ?? views[0].voter)]);
  show("questions", () => {
    const { button, submit } = reviewButton(onSubmit);
    const [election, texts] = [headOf(ballot), views.map(({ poll }) => shown(poll))];
    const cautions = divide(desks, ({ poll, view }) => cautionsOf(poll, view.voter ?? views[0].voter));
    const fields = desks.map((desk, i) => {
      const { draft, onChange, fetchDetails } = views[i];
      const touched = () => {
        onChange();
        onTouch(desk);
      };
      return fieldsOf(texts[i].questions, draft, { onChange: touched, fetchDetails, details: texts[i].details, prefix: `c${desk.contest.place}-`, title: desk.contest.whose ? texts[i].title : desk.title });
    });
    const sections = desks.map((desk, i) => h("section.stack",
      headingOf(ballot, desk),
      !desk.contest.isAlone && texts[i].description && h("p.description", { dir: "auto" }, texts[i].description),
      live(() => [aboutOf().own[i].length > 0 && facts(...aboutOf().own[i]), timesOf(desks).own[i], conditionsNotice(desk.poll)]),
      cautions.own[i],
      fields[i].map((/** @type {{element: HTMLElement}} */ { element }) => element),
      sameForAll(desks, desk),
      views[i].keep && desks.length > 1 && h("button.wide", { id: `c${desk.contest.place}-keep`, type: "button", onclick: views[i].keep }, say("election.keep")),
    ));
    return [
      { above: [logoOf(election), eyebrow(say("questions.step"))], heading: quoted(election.title) },
      election.description && h("p.description", { dir: "auto" }, election.description),
      isChange ? changingNotice(keep) : unseenOffer({ goOn: ways.length > 0 ? () => ways.forEach((goOn) => goOn()) : undefined }),
      live(() => [facts(...aboutOf().shared), timesOf(desks).shared, theOthers(ballot)]),
      cautions.shared,
      formOf(fields.flat(), submit, sections, dock(statusOf(ballot, isChange), button)),
      secrecyOf(...views.map(({ poll }) => poll)),
    ];
  });
}

/**
 * @param {Ballot} ballot
 * @param {{cast(): void, keep(): void}} handlers
 */
export function review(ballot, { cast, keep }) {
  const { desks } = ballot;
  const views = desks.map(({ view }) => view);
  const changesLeft = Math.min(...views.map((view) => view.changesLeft));
  const made = desks.map((desk, i) => ({ desk, view: views[i] })).filter(({ view }) => view.ballot);
  show("review", () => [
    { above: eyebrow([quoted(headOf(ballot).title), " · ", say("review.step")]), heading: say("review"), lead: say(changesLeft > 0 ? "review.changeable" : "review.text", { changesLeft }) },
    live(() => [timesOf(desks).shared, theOthers(ballot)]),
    desks.map((desk, i) => h("section.card.stack",
      h("h2", quoted(desk.title)),
      doubtNotice(views[i].doubt),
      live(() => timesOf(desks).own[i]),
      answerList(shown(views[i].poll).questions, views[i].answers, shown(views[i].poll).title),
    )),
    dock(statusOf(ballot, views.some((view) => view.changesLeft < view.poll.changes)), banner(true), castButton(cast)),
    h("button.wide", { id: "change", onclick: views[0].change }, say("review.change")),
    views.every(({ doubt }) => doubt === "overtaken") && h("button.wide", { id: "keep", onclick: keep }, say("change.keep")),
    made.length > 0 && folded(say("review.doubt"),
      h("p.small", say("review.challenge.text")),
      made.map(({ desk, view }) => [
        fingerprint(view.ballot.fingerprint, say("review.fingerprint"), desk.title),
        h("button.wide", { id: `c${desk.contest.place}-challenge`, onclick: view.challenge }, h("span", say("review.challenge"), h("span.unseen", `: ${desk.title}`))),
      ]),
    ),
  ]);
}
