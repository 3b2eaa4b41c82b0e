// Everything that the voting page can show. What comes when is in booth.js and its parts.
// Only the receipt may look finished: every screen before it says that the vote is not counted.

import { digits, download, facts, h, notice, quoted } from "../common/dom.js";
import { canSay, say, sayDate } from "../common/say.js";
import { answerList, ballotForm } from "../form/form.js";
import { latinDigits } from "../form/values.js";
import { changeCard, changingNotice, unseenOffer } from "./changing.js";
import { now } from "./clock.js";
import { banner, live, show, tell } from "./frame.js";
import { resultCard } from "./meeting.js";
import { isFinal, wordsFor } from "./refusals.js";
import { addressOf } from "./storage.js";
import { mayLackConditions, shown } from "./texts.js";
import { warningOf } from "./warning.js";
import { resultsAddress, votePath } from "./site.js";

export { askForCode } from "./changing.js";
export { tell } from "./frame.js";

/** How long Cast ignores taps, so that one meant for the last screen's button does not cast. */
const settleMs = 500;

export const eyebrow = (text) => h("p.eyebrow", text);
export const titleOf = (poll) => quoted(shown(poll).title || say("poll.numbered", { poll: String(poll.id ?? "") }));
export const pollLink = (id, key) => h("a.button", { href: resultsAddress(id) }, say(key));
export const dock = (status, ...contents) => h("div.dock", h("p", status), contents);
export const whyFailed = ({ failure, maySetAside, takesPaper, shutOutSigns }) => say(failure === "Cancelled" && maySetAside ? "failed.setAside" : failure === "TooFewBallots" && takesPaper ? "failed.tooFewOnline" : canSay(`failed.${failure}`) ? `failed.${failure}` : "failed.network") + (shutOutSigns ? ` ${warningOf(shutOutSigns)}.` : "");
export const notCast = (poll, isChange) => say(poll.isPreview ? "preview" : isChange ? "change.notCast" : "notCast");

export function folded(summary, ...contents) {
  return h("details.card", h("summary", summary), h("div.stack", contents));
}

/** Its title says what matters. Unfolded, two of these would fill a phone's first screen. */
const foldedNotice = (tone, title, text) => h(`div.notice.${tone}`, h("details", h("summary", title), text));

export function fingerprint(hex, explanation, contest = "") {
  return h("section.fingerprint.stack.tight", h("h2", say("fingerprint"), contest && [" · ", quoted(contest)]), digits(hex), h("p.muted.small", explanation));
}

export const logoOf = (texts) => texts.logo && h("img.logo", { src: texts.logo, alt: true });

export function organiserOf(poll) {
  const { organiser, contact } = poll ? shown(poll) : {};
  const href = /^https:\/\/\S+$/.test(contact) ? contact : /^[^\s@?&]+@[^\s@?&]+$/.test(contact) && `mailto:${contact}`;
  return [
    organiser && [say("poll.organiser"), quoted(organiser)],
    contact && [say("poll.contact"), href ? h("a", { href, target: "_blank", rel: "noopener" }, quoted(contact)) : quoted(contact)],
  ];
}

/** What a voter must know of when their ballot can come. */
export function timing({ stage = "Voting", opensMs, closesMs, earliestCloseMs, moves }) {
  if (stage !== "Voting") return notice("warn", say("refused.TooLate"));
  const isAnyTime = earliestCloseMs <= Math.max(now(), opensMs);
  return [
    opensMs > now() && notice("warn", say("refused.TooEarly"), say("poll.opens", { date: sayDate(opensMs) })),
    moves?.length > 0 && notice("warn", say("poll.moved"), say("poll.moved.text", { date: sayDate(closesMs) })),
    earliestCloseMs < closesMs && notice("plain", isAnyTime ? say("poll.voteNow") : say("poll.voteBy", { date: sayDate(earliestCloseMs) }), say(isAnyTime ? "poll.voteNow.text" : "poll.voteBy.text")),
  ];
}

/** How a standing roll's poll goes on, once the voter has had their turn. */
export const outcome = ({ hall, result, isCounting, isLocked }) => hall && (result ? resultCard(result) : isCounting && notice("busy", say(isLocked ? "locked" : "counting")));

export function unreachable() {
  show("unreachable", () => [{ heading: say("refused.Unavailable") }, notice("busy", say("stillTrying"), say("checkConnection")), live(unseenOffer)]);
}

export function opening() {
  show("opening", () => [{ heading: say("opening") }]);
}

export function aboutToOpen(poll) {
  show("waiting", () => [{ above: eyebrow(titleOf(poll)), heading: say("waiting") }, notice("busy", say("waiting.text"))]);
}

const isRanked = (poll) => poll.questions.some(({ kind }) => kind === "stv");

/** What a voter is told above a poll's questions, but for its times. */
export function standingIn(poll, voter) {
  const weight = poll.weightOf(voter);
  return [
    poll.groups.length > 0 && [say("poll.group"), shown(poll).groupsOf(voter).map((group, i) => [i > 0 && " · ", quoted(group)])],
    weight !== 1 && [say("poll.weight"), say("poll.weight.value", { weight })],
  ];
}

export const cautionsOf = (poll, voter) => [
  (poll.isWeighted || poll.weightOf(voter) !== 1) && foldedNotice("warn", say("weighted"), say("weighted.text")),
  poll.hasLock && notice("plain", say("locked")),
  poll.takesPaper && notice("plain", say("paper")),
  isRanked(poll) && foldedNotice("warn", say("ranked"), say("ranked.text")),
  poll.groups.length > 0 && poll.cellMin > 0 && foldedNotice("plain", say("grouped"), say("grouped.text", poll)),
];

export const conditionsNotice = (poll) => mayLackConditions(poll) && notice("warn", say("form.unsorted"), say("form.unsorted.text"));

/** Of several polls, it says what holds for the least secret. */
export function secrecyOf(...polls) {
  const secrecy = polls.some(isRanked) ? "questions.secretRanked" : polls.some(({ groups }) => groups.length > 0) ? "questions.secretInGroups" : "questions.secret";
  const [weakest] = [...polls].sort((a, b) => a.threshold - b.threshold);
  return h("p.muted.small", say(secrecy), " ", weakest.threshold && say("questions.trust", weakest));
}

export function reviewButton(onSubmit) {
  const button = h("button.primary", { id: "encrypt" }, say("questions.review"));
  const submit = async () => {
    if (button.ariaDisabled === "true") return;
    Object.assign(button, { ariaDisabled: "true", textContent: say("questions.encrypting") });
    await onSubmit();
  };
  return { button, submit };
}

export function questions(poll, voter, draft, { onSubmit, keep, goOn, ...handlers }) {
  show("questions", () => {
    const { button, submit } = reviewButton(onSubmit);
    const texts = shown(poll);
    return [
      { above: [logoOf(texts), eyebrow(say("questions.step"))], heading: titleOf(poll) },
      texts.description && h("p.description", { dir: "auto" }, texts.description),
      keep ? changingNotice(keep) : unseenOffer({ goOn }),
      live(({ poll: latest = poll }) => [
        facts(...organiserOf(poll), latest.closesMs > 0 && [say("poll.closes"), sayDate(latest.closesMs)], ...standingIn(poll, voter)),
        timing(latest),
        conditionsNotice(poll),
      ]),
      cautionsOf(poll, voter),
      ballotForm(texts.questions, draft, { ...handlers, details: texts.details, onSubmit: submit }, dock(notCast(poll, keep), button)),
      secrecyOf(poll),
    ];
  });
}

export function castButton(cast) {
  const onclick = () => {
    if (button.ariaDisabled === "true") return;
    button.ariaDisabled = "true"; // the review may outstay the first half of a double tap
    cast();
  };
  const button = h("button.primary", { id: "cast", "aria-disabled": "true", onclick }, say("review.cast"));
  if (cast) setTimeout(() => (button.ariaDisabled = "false"), settleMs);
  return button;
}

export const doubtNotice = (doubt) => doubt && notice("warn", say(doubt === "first" ? "notCast" : "change.notCast"), say(doubt === "first" ? "change.first" : "change.overtaken"));

/** A preview has no ballot, and nothing to cast. Nor is there a ballot yet of a change whose parent has not come. */
export function review(poll, answers, ballot, { cast, change, challenge, doubt, keep, changesLeft = poll.changes }) {
  show("review", () => {
    const button = castButton(cast);
    return [
      { above: eyebrow(say("review.step")), heading: say("review"), lead: say(changesLeft > 0 ? "review.changeable" : "review.text", { changesLeft }) },
      doubtNotice(doubt),
      live(({ poll: latest = poll }) => (doubt === "first" && latest.closesMs <= now() ? notice("warn", say("refused.TooLate")) : timing(latest))),
      h("div.card.stack", h("h2", titleOf(poll)), answerList(shown(poll).questions, answers)),
      dock(notCast(poll, changesLeft < poll.changes), banner(true), button),
      h("button.wide", { id: "change", onclick: change }, say("review.change")),
      doubt === "overtaken" && h("button.wide", { id: "keep", onclick: keep }, say("change.keep")),
      ballot && folded(say("review.doubt"),
        fingerprint(ballot.fingerprint, say("review.fingerprint")),
        h("p.small", say("review.challenge.text")),
        h("button.wide", { id: "challenge", onclick: challenge }, say("review.challenge")),
      ),
    ];
  });
}

export function challenged(poll, answers, ballot, file, again) {
  const name = `poll-${poll.id}-${ballot.fingerprint.slice(0, 8)}.challenge.json`;
  show("challenged", () => [
    { heading: say("challenged"), lead: say("challenged.text") },
    h("div.card.stack",
      h("p", say("challenged.how")),
      h("code.command", `quorumglass ballot check ${name}`),
      h("button.wide", { id: "save", onclick: () => download(name, "application/json", file) }, say("challenged.save")),
    ),
    h("div.card.stack", h("h2", say("challenged.expect")), answerList(shown(poll).questions, answers), fingerprint(ballot.fingerprint, say("challenged.compare"))),
    dock(say("notCast"), h("button.primary", { id: "again", onclick: again }, say("challenged.again"))),
  ]);
}

/** The state is "sending" or "retrying". */
export function sending(poll, state, { isSaved, isEarlier = false }) {
  show(state, () => [
    { above: eyebrow(titleOf(poll)), heading: say(state), lead: say(`${state}.text`) },
    notice("busy", say("sending.notCounted"), say(isSaved ? "sending.saved" : "sending.unsaved")),
    isEarlier && h("p.muted.small", say("sending.earlier")),
  ]);
}

export const saveReceipt = (poll, { serial, turn, file }) => download(`poll-${poll.id}-serial-${serial}${turn > 0 ? `-change-${turn}` : ""}.receipt.json`, "application/json", file);

/** Whether a kind of receipt has the green tick. */
export const isGood = (kind) => kind === "counted" || kind === "found";

/** Returns the keys of a receipt's heading and of what follows it. */
export const wordsOfReceipt = (kind, { turn = 0 }, { offer, isInHall }) =>
  [kind === "counted" && turn > 0 ? "changed" : kind, isGood(kind) ? (isInHall ? "counted.stay" : "counted.text") : kind === "used" && offer ? "used.changeable" : `${kind}.text`];

/** If this is not the ballot of the voter's latest answers, the kind is "used", "replaced", "unchanged" or "unsent".
 * It is "stands" if it is too late to begin a change, and "earlier" if the reader may be another voter.
 * It is "outdated" if it was counted after a change that this device lost.
 * It is "relinked" if a link that this one replaced cast it, and "withdrawn" if this link can no longer change it. */
export function receipt(kind, poll, { serial, turn = 0, countedMs, fingerprint: hex, file }, { offer = /** @type {object | false} */ (false), isInHall, wasRefused = false }) {
  const save = () => saveReceipt(poll, { serial, turn, file });
  const address = location.origin + addressOf({ poll: poll.id, serial });
  const [heading, lead] = wordsOfReceipt(kind, { turn }, { offer, isInHall });
  show(kind, () => [
    { above: isGood(kind) && h("div.seal"), heading: say(heading), lead: say(lead, { serial: String(serial) }) },
    wasRefused && notice("warn", say("used.refused")),
    live(({ poll: latest = poll, ...news }) => [latest.failure && notice("warn", say("failed"), whyFailed(latest)), outcome(news)]),
    offer && changeCard(offer),
    h("div.card.stack.tight",
      h("h2", titleOf(poll)),
      facts(...organiserOf(poll), [say("poll.number"), poll.id], [say("voter.number"), serial], [say("receipt.time"), sayDate(countedMs)], turn > 0 && [say("change.count"), turn]),
    ),
    h("button.wide", { id: "save", onclick: save }, say("receipt.save")),
    pollLink(poll.id, "receipt.follow"),
    folded(say("details"), fingerprint(hex, say("receipt.fingerprint")), h("p.muted.small", say("receipt.address"), " ", h("a", { href: address, dir: "ltr" }, address))),
  ]);
}

/** For a receipt whose ballot a reset has lost. */
export function lost(poll, kept) {
  show("lost", () => [
    { above: eyebrow(titleOf(poll)), heading: say("lost"), lead: say("lost.text") },
    (poll.organiser || poll.contact) && facts(...organiserOf(poll)),
    h("button.wide", { id: "save", onclick: () => saveReceipt(poll, kept) }, say("receipt.save")),
  ]);
}

export function failed(poll) {
  show("failed", () => [
    { above: eyebrow(titleOf(poll)), heading: say("failed"), lead: whyFailed(poll) },
    facts(...organiserOf(poll)),
    pollLink(poll.id, "seePoll"),
  ]);
}

/** A reload with no connection would give the browser's own error page, and lose this one. */
export async function reloadIfReachable() {
  tell({ isOffline: false });
  await fetch(votePath, { method: "HEAD", cache: "no-store" }).then(() => location.reload(), () => tell({ isOffline: true }));
}

export function wordsOfRefusal(error) {
  const key = `refused.${error.wasReset ? "Reset" : error.standingRoll ? "NeedsLink" : error.wasLookedUp ? "Uncounted" : error.isForOthers ? "ForOthers" : wordsFor(error.reason)}`;
  const shown = error.isLoneWord ? "loneWord" : key;
  return { heading: say(shown), lead: say(`${shown}.text`, { said: say(key) }) };
}

export function refused(error, poll, tryAgain = reloadIfReachable) {
  show("refused", () => [
    { above: poll && eyebrow(titleOf(poll)), ...wordsOfRefusal(error) },
    live(outcome),
    (poll?.organiser || poll?.contact) && facts(...organiserOf(poll)),
    !isFinal(error) && h("button.primary", { onclick: tryAgain }, say("tryAgain")),
    !isFinal(error) && live(({ isOffline }) => isOffline && notice("warn", say("checkConnection"))),
    poll && ["TooLate", "NotCounted"].includes(error.reason) && pollLink(poll.id, "seePoll"),
    h("details.muted.small", h("summary", say("details")), h("code", { lang: "en", dir: "ltr" }, error.message)),
  ]);
}

export function lookUp(known) {
  const field = (name, key, digits) => h("label.field", say(key), h("input", { name, required: true, inputmode: "numeric", pattern: `\\s*[0-9٠-٩۰-۹]{1,${digits}}\\s*` }));
  const onsubmit = (event) => {
    event.preventDefault();
    location.assign(addressOf(Object.fromEntries([...new FormData(event.target)].map(([name, typed]) => [name, latinDigits(typed.trim())]))));
  };
  const link = ({ poll, serial }) => h("a.button", { href: addressOf({ poll, serial }) }, say("lookup.voter", { poll: String(poll), serial: String(serial) }));
  show("lookup", () => [
    { heading: say("lookup"), lead: say("lookup.text") },
    h("form.card.stack", { onsubmit }, field("poll", "poll.number", 15), field("serial", "voter.number", 9), h("button.primary", say("lookup.go"))),
    known.length > 0 && h("section.stack.tight", h("h2", say("lookup.here")), known.map(link)),
  ]);
}
