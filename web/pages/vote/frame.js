// What surrounds every screen: the choice of language, and the footer. A screen is a function
// that returns its contents, so that it can be drawn again in another language.

import { digits, fill, h, notice, patch, quoted } from "../common/dom.js";
import { languages, nameOfLanguage, preferredLanguage, say, speak } from "../common/say.js";
import { given } from "./site.js";
import { chosenLanguage, rememberLanguage } from "./storage.js";

const main = document.querySelector("main");

let network;
let present;
/** A screen that hides the present one until it is answered, and whether it is on view. */
let covering;
/** The same, but it hides only the screens that lead to a ballot. */
let gate;
let isCovered = false;
let drawBanner;
let isWaitingForWords = false;
/** The language that the voter picked, and those that the polls have. The page itself may have no words in one. */
let chosen;
const pollLanguages = new Set();
/** What has been learnt since the screen was chosen, and the parts of it that show that. */
const news = {};
let liveParts = [];

/** Without a network, the page is a preview. */
export function startFrame(connected) {
  network = connected;
  changeLanguage(chosenLanguage());
}

/** The voter's languages, the best first. */
export const wantedLanguages = () => [chosen ?? [], navigator.languages].flat();

export function offerLanguages(tags) {
  const fresh = tags.filter((tag) => !pollLanguages.has(tag) && !Object.hasOwn(languages, rootOf(tag)));
  for (const tag of fresh) pollLanguages.add(tag);
  if (fresh.length > 0 && !isWaitingForWords) drawFrame();
}

const rootOf = (tag) => tag.split("-")[0];

async function changeLanguage(code) {
  [chosen, isWaitingForWords] = [code, true];
  await speak(code && Object.hasOwn(languages, rootOf(code)) ? rootOf(code) : preferredLanguage());
  isWaitingForWords = false;
  drawFrame();
  draw();
}

function drawFrame() {
  const { lang } = document.documentElement;
  const onchange = async ({ target }) => {
    rememberLanguage(target.value);
    await changeLanguage(target.value);
    document.querySelector("#language select").focus();
  };
  const offered = [...Object.entries(languages), ...[...pollLanguages].map((tag) => [tag, nameOfLanguage(tag)])];
  const best = wantedLanguages().map((tag) => offered.find(([code]) => rootOf(code) === rootOf(tag))?.[0]).find(Boolean);
  const selected = pollLanguages.has(chosen) ? chosen : pollLanguages.has(best) ? best : lang;
  const choices = offered.map(([code, name]) => h("option", { value: code, lang: code, selected: code === selected }, name));
  fill(document.getElementById("language"), h("select", { "aria-label": say("frame.language"), onchange }, choices));
  fill(document.querySelector("footer"),
    network?.profile === "toy" && notice("warn", say("frame.toy"), say("frame.toy.text")),
    lang !== "en" && h("p", say("frame.unchecked")),
    given.keepers && h("p", { id: "keepers" }, sayKeepers(given.keepers)),
    network && h("details", h("summary", say("frame.network"), ": ", quoted(network.name)), digits(network.id)),
  );
}

function sayKeepers({ names, unnamed, founded_alone: foundedAlone }) {
  if (foundedAlone) return say("frame.alone");
  return [names.length > 0 && [say("frame.keptBy"), " ", names.map((name, i) => [i > 0 && " · ", quoted(name)]), " "], unnamed > 0 && say("frame.unnamed")];
}

/** Replaces the screen with screen(), which is [{above, heading, lead}, ...contents]. */
export function show(name, screen) {
  if (name === "unreachable" && present?.name === name) return;
  present = { name, screen };
  if (!isWaitingForWords && !(isCovered && coverInForce())) draw();
}

/** Puts a screen in front of all others, or with none takes it away. What is behind carries on. */
export function cover(screen) {
  covering = screen;
  if (!isWaitingForWords) draw();
}

/** Puts a screen in front of the way to a ballot, from the next time that one is drawn, or with none takes it away. */
export function setGate(screen) {
  gate = screen;
}

/** A ballot on its way stays in view, since its page must be kept open. */
export const isBusySending = () => isShowing("sending") || isShowing("retrying");
export const isOnTheWayToABallot = () => ["questions", "review", "code"].some(isShowing);
const coverInForce = () => !isBusySending() && (covering ?? (isOnTheWayToABallot() && gate));

/** Sets the function that makes the line above every screen. */
export function setBanner(make) {
  drawBanner = make;
}

export const banner = (isBrief) => drawBanner?.(isBrief);

export const isShowing = (name) => present?.name === name;

/** Returns a part of a screen that is drawn again with each piece of news. The rest, and the voter's place in it, stay as they are. */
export function live(contents) {
  const element = h("div.stack", { role: "status" }, [contents(news)]);
  liveParts.push(() => patch(element, contents(news)));
  return element;
}

export function tell(more) {
  Object.assign(news, more);
  liveParts.forEach((redraw) => redraw());
}

/** For a standing roll's link. The address is that of its list, unless that is shown. Those due are the other polls that await its vote. */
export const setHall = (hall) => tell({ hall });

const cutOff = ({ hall }) => hall?.isCutOff && notice("warn", say("refused.Unavailable"), say("agenda.cutOff"));
const alsoOpen = ({ hall: { due, address } }) => due.length > 0 && h("a.button.primary", { id: "also-open", href: due.length > 1 ? address : due[0].address },
  h("span", say("agenda.alsoOpen"), " ", due.map(({ id, titleNow }, i) => [i > 0 && " · ", quoted(titleNow() || say("poll.numbered", { poll: String(id) }))])));
const wayOut = ({ hall }) => hall?.address && h("a.button", { id: "to-agenda", href: hall.address }, say("agenda.all"));

/** Draws the same screen again, with texts that came late, and keeps the voter's place in it. */
export function redraw() {
  if (isWaitingForWords || isCovered || isShowing("code")) return;
  const [{ id, name, value }, top] = [document.activeElement, scrollY];
  draw();
  const controls = [...main.querySelectorAll("input, button")];
  controls.find((control) => (id ? control.id === id : name && control.name === name && control.value === value))?.focus({ preventScroll: true });
  scrollTo(0, top);
}

/** Takes keyboard and screen reader to the new heading. */
function draw() {
  if (!present) return;
  liveParts = [];
  const inFront = coverInForce();
  isCovered = Boolean(inFront);
  const [{ above, heading, lead }, ...contents] = (inFront || present.screen)();
  const h1 = h("h1", { tabindex: "-1" }, heading);
  const mayLeave = news.hall && !isBusySending() && !isCovered;
  fill(main, mayLeave && live(alsoOpen), !isCovered && banner(), h("div.stack.tight", above, h1, lead && h("p.lead", lead)), news.hall && live(cutOff), contents, mayLeave && live(wayOut));
  main.dataset.screen = isCovered ? "who" : present.name;
  document.title = `${h1.textContent} · Quorumglass`;
  scrollTo(0, 0);
  h1.focus({ preventScroll: true });
}
