// What has become of each of a member's contests. The ballot looks finished only if every one of them has its receipt.

import { facts, h, notice, quoted } from "../../common/dom.js";
import { say, sayDate } from "../../common/say.js";
import { changeCard, unseenOffer } from "../changing.js";
import { live, show } from "../frame.js";
import { resultCard } from "../meeting.js";
import { isFinal } from "../refusals.js";
import { eyebrow, fingerprint, folded, isGood, organiserOf, reloadIfReachable, saveReceipt, whyFailed, wordsOfReceipt, wordsOfRefusal } from "../screens.js";
import { addressOf } from "../storage.js";
import { headOf } from "./desk.js";

/** @import { Ballot } from "./ballot.js" */
/** @import { Desk } from "./desk.js" */

/** @typedef {{screen: string, tone: string, heading: string, lead?: string, isUnsure?: boolean}} Fate has the screen and the words that a poll alone would have. */

/** @param {Desk[]} desks */
export const titlesOf = (desks) => desks.map(({ title }, i) => [i > 0 && " · ", quoted(title)]);

/** @type {(desk: Desk) => Fate} */
function fateOf({ view, poll, contest }) {
  /** @type {(screen: string, tone: string, key: string) => Fate} */
  const worded = (screen, tone, key) => ({ screen, tone, heading: say(key), lead: say(`${key}.text`) });
  const failed = (/** @type {any} */ which) => ({ screen: "failed", tone: "warn", heading: say("failed"), lead: whyFailed(which) });
  switch (view.name) {
    case "receipt": {
      if (contest.giver && view.kind === "relinked" && !poll.failure) return worded(view.kind, "plain", "proxy.cast");
      const [heading, lead] = wordsOfReceipt(view.kind, view.receipt, /** @type {any} */ (view));
      const refusal = view.wasRefused ? `${say("used.refused")} ` : "";
      return poll.failure ? failed(poll) : { screen: view.kind, tone: isGood(view.kind) ? "good" : "plain", heading: say(heading), lead: refusal + say(lead, { serial: String(view.receipt.serial) }) };
    }
    case "refused":
      if (contest.giver && view.error.reason === "Revoked" && isFinal(view.error)) return worded("refused", "warn", "proxy.ended");
      return { screen: "refused", tone: "warn", ...wordsOfRefusal(view.error), isUnsure: !isFinal(view.error) };
    case "failed": return failed(view.poll);
    case "lost": return worded("lost", "warn", "lost");
    case "missing": return worded("waiting", "warn", "election.missing");
    case "aboutToOpen": return worded("waiting", "busy", "waiting");
    case "unreachable": return { screen: "unreachable", tone: "busy", heading: say("refused.Unavailable"), lead: say("checkConnection"), isUnsure: true };
    default: return { screen: view.name, tone: "busy", heading: say(view.name === "opening" ? "opening" : "sending.notCounted"), isUnsure: true };
  }
}

/** @type {(desk: Desk, isBrief?: boolean) => HTMLElement} */
function lineOf(desk, isBrief) {
  const { tone, heading, lead } = fateOf(desk);
  const line = notice(tone, quoted(desk.title), h("p", heading), !isBrief && tone !== "good" && lead && h("p.small.muted", lead));
  return Object.assign(line, { id: `c${desk.contest.place}-fate` });
}

/** The contests that are not among a step's, and why. @param {Ballot} ballot */
export function theOthers({ all, desks }) {
  const others = all.filter((desk) => !desks.includes(desk));
  return others.length > 0 && h("div.stack.tight", others.map((desk) => lineOf(desk)));
}

/** @param {Ballot} ballot */
export function sending(ballot) {
  const { all, desks } = ballot;
  const state = desks.some(({ view }) => view.state === "retrying") ? "retrying" : "sending";
  const isUnsaved = () => all.some(({ view }) => (view.name === "sending" && !view.isSaved) || view.sendAgain);
  show(state, () => [
    { above: eyebrow(quoted(headOf(ballot).title)), heading: say(state), lead: say(`${state}.text`) },
    live(() => [h("div.stack.tight", all.map((desk) => lineOf(desk))), h("p", say(isUnsaved() ? "sending.unsaved" : "sending.saved"))]),
    desks.some(({ view }) => view.isEarlier) && h("p.muted.small", say("sending.earlier")),
  ]);
}

/**
 * If all came to the same, the words are those of a single poll.
 * @type {(desks: Desk[]) => Fate & {isAlike: boolean}}
 */
function summaryOf(all) {
  // A contest that was cancelled is no longer part of the ballot.
  const left = all.filter(({ view }) => view.name !== "failed" || view.poll.failure !== "Cancelled");
  const desks = left.length > 0 ? left : all;
  const fates = desks.map(fateOf);
  if (fates.every(({ tone }) => tone === "good")) return { ...(fates.find((_, i) => desks[i].view.receipt.turn > 0) ?? fates[0]), isAlike: true };
  if (fates.every(({ heading, lead }) => heading === fates[0].heading && lead === fates[0].lead)) return { ...fates[0], isAlike: true };
  const counted = desks.filter(({ view, poll }) => view.name === "receipt" && !poll.failure).length;
  const isPart = counted > 0 && counted < desks.length && !fates.some(({ isUnsure }) => isUnsure);
  const of = desks[0].contest.whose ? "proxy" : "election";
  // One who finishes on a second device has nothing to check, unless that device's answers were refused.
  const castHere = fates.find(({ tone }) => tone === "good");
  const isFinished = castHere && fates.every(({ tone, screen }, i) => tone === "good" || (screen === "used" && !desks[i].view.wasRefused));
  if (isFinished) return { ...castHere, lead: say(`${of}.counted`, { counted, count: desks.length }), isAlike: false };
  const screen = isPart ? "partly" : "mixed";
  return { screen, tone: "warn", heading: say(`${of}.${screen}`), lead: say(`${of}.counted`, { counted, count: desks.length }), isAlike: false };
}

/** One offer for all the contests that can be changed. @type {(desks: Desk[], change: (desks: Desk[]) => Promise<void>) => HTMLElement | false} */
function offerOf(desks, change) {
  const offered = desks.filter(({ view }) => view.offer);
  const open = offered.filter(({ view: { offer } }) => offer.isOpen && !offer.isFinal);
  const codes = [...new Set(open.map(({ view }) => view.offer.code).filter(Boolean))];
  const moreCodes = codes.slice(1).map((code) => ({ code, titles: titlesOf(open.filter(({ view }) => view.offer.code === code)) }));
  const forgetCode = () => offered.forEach(({ view }) => view.offer.forgetCode());
  const isFinal = offered.every(({ view }) => view.offer.isFinal);
  return offered.length > 0 && changeCard({ isFinal, isOpen: open.length > 0, begin: () => change(open), code: codes[0], moreCodes, forgetCode });
}

/** @param {Desk[]} all */
function resultsOf(all) {
  const desks = all.filter(({ id }, i) => all.findIndex((other) => other.id === id) === i); // a holder has several in one poll
  const awaited = (/** @type {boolean} */ isLocked) => {
    const which = desks.filter(({ news, poll }) => !news.result && news.isCounting && !poll.failure && Boolean(news.isLocked) === isLocked);
    return which.length > 0 && notice("busy", say(isLocked ? "locked" : "counting"), !which[0].contest.whose && titlesOf(which));
  };
  return [awaited(false), awaited(true), desks.map(({ news: { result }, contest }) => result && resultCard(result, `c${contest.place}-result`))];
}

/** @param {Desk} desk */
function receiptOf({ title, contest, view: { poll, receipt } }) {
  const address = location.origin + addressOf({ poll: poll.id, serial: receipt.serial });
  return [
    fingerprint(receipt.fingerprint, say("receipt.fingerprint"), title),
    facts([say("poll.number"), poll.id], [say("receipt.time"), sayDate(receipt.countedMs)], receipt.turn > 0 && [say("change.count"), receipt.turn]),
    h("p.muted.small", say("receipt.address"), " ", h("a", { href: address, dir: "ltr" }, address)),
    h("button.wide", { id: `c${contest.place}-save`, onclick: () => saveReceipt(poll, receipt) }, h("span", say("receipt.save"), h("span.unseen", `: ${title}`))),
  ];
}

/** @type {(ballot: Ballot, change: (desks: Desk[]) => Promise<void>) => void} */
export function confirmation(ballot, change) {
  const { all } = ballot;
  const kept = all.filter(({ view }) => view.receipt);
  const doubtful = all.map(({ view }) => view).filter(({ error }) => error && !isFinal(error));
  // A reload would lose a ballot that could not be saved.
  const unsaved = doubtful.filter(({ sendAgain }) => sendAgain);
  const tryAgain = () => (unsaved.length > 0 ? unsaved.forEach(({ sendAgain }) => sendAgain()) : reloadIfReachable());
  show(summaryOf(all).screen, () => {
    const { tone, heading, lead, isAlike } = summaryOf(all);
    const { poll } = all.find((desk) => desk.poll) ?? {};
    return [
      { above: [tone === "good" && h("div.seal"), eyebrow(quoted(headOf(ballot).title))], heading, lead },
      h("div.stack.tight", all.map((desk) => lineOf(desk, isAlike))),
      doubtful.length > 0 && [
        h("button.primary", { id: "try-again", onclick: tryAgain }, say("tryAgain")),
        live((/** @type {{isOffline?: boolean}} */ { isOffline }) => isOffline && notice("warn", say("checkConnection"))),
      ],
      all.some(({ view }) => view.name === "unreachable") && live(unseenOffer),
      live(() => resultsOf(all)),
      offerOf(all, change),
      facts(...organiserOf(poll), kept.length > 0 && [say("voter.number"), kept[0].view.receipt.serial]),
      kept.length > 0 && folded(say("election.receipts"), kept.map(receiptOf)),
    ];
  });
}
