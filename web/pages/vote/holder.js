// Whose link the page is using. Every screen says so, and where a device may have changed hands
// the page asks before it shows more. A name comes from the link or is typed, and never leaves the device.
//
// A page cannot see links that were opened at another gateway's site, so any device may be shared. Opening
// a standing link therefore says who is voting for one ballot only, and the page asks before each of the others.

import { h, notice, quoted } from "../common/dom.js";
import { say, sayDate } from "../common/say.js";
import { cover, isOnTheWayToABallot, live, redraw, setBanner, setGate, tell } from "./frame.js";
import { forgetPass, SeenLinks } from "./storage.js";
import { votePath } from "./site.js";

/** @import { Network, Voter } from "../../module/quorumglass.js" */

const longestName = 60;

/** @param {number} serial */
const numberOf = (serial) => say("holder.number", { serial: String(serial) });
/** @type {(name: string, serial: number) => HTMLElement} */
const namedBanner = (name, serial) => h("p.holder", h("strong", quoted(name)), " · ", numberOf(serial));

/** For a page that has no pass, such as a receipt that is loaded again. @type {(network: Network, voter: Pick<Voter, "poll" | "serial">) => void} */
export function showKnownName(network, { poll, serial }) {
  const { name } = new SeenLinks(network, poll, serial).read();
  if (name) setBanner(() => namedBanner(name, serial));
}

export class Holder {
  #serial;
  #seen;
  /** @type {string | undefined} */
  #name;
  #isStanding = false;
  /** @type {() => string[]} */
  #givers = () => [];
  /** @type {() => string[]} */
  #formerGivers = () => [];
  /** Whether the roll has proxies that this page lacks, and whether any was given after its link was opened. @type {"old" | "new" | undefined} */
  #otherProxies;
  /** Those that it had when the link was opened. @type {string[] | undefined} */
  #oldProxies;
  /** Is called when the holder has said that it is they who go on. */
  onConfirmed = () => {};

  /**
   * @param {Network} network
   * @param {Pick<Voter, "poll" | "serial">} voter as the pass has it, with the roll's number for the poll's
   * @param {{name?: string}} [opened] if the link itself has just been opened
   * @param {boolean} [cameBack] whether Back led here, perhaps from another voter's link at another gateway, of which this site knows nothing
   */
  constructor(network, { poll, serial }, opened, cameBack) {
    this.#serial = serial;
    this.#seen = new SeenLinks(network, poll, serial);
    const name = opened?.name && [...opened.name].slice(0, longestName).join("");
    if (opened) this.#seen.open(name);
    this.#name = name || this.#seen.read().name;
    this.#oldProxies = this.#seen.read().oldProxies;
    setBanner((/** @type {boolean} */ isBrief) => [this.#banner(isBrief), !isBrief && this.#proxyLine()]);
    // Opening a link ends a doubt, even if the storage is too full to note that.
    if (cameBack || (!opened && this.#seen.read().isInDoubt)) this.ask();
  }

  get name() {
    return this.#name;
  }

  /** @type {(givers: () => string[], formerGivers: () => string[]) => void} */
  showProxies(givers, formerGivers) {
    [this.#givers, this.#formerGivers] = [givers, formerGivers];
  }

  /** The log does not say who holds a proxy, so every member is told. @param {string[]} proxies */
  showOtherProxies(proxies) {
    const old = (this.#oldProxies ??= proxies);
    this.#seen.keepOldProxies(old);
    this.#otherProxies = proxies.length === 0 ? undefined : proxies.every((proxy) => old.includes(proxy)) ? "old" : "new";
    tell({});
  }

  #proxyLine() {
    /** @type {(id: string, key: string, names: string[]) => HTMLElement | false} */
    const line = (id, key, names) => names.length > 0 && h("p.muted.small", { id }, say(key), " ", names.map((name, i) => [i > 0 && " · ", quoted(name)]));
    return this.#isStanding && live(() => [
      line("proxies", "proxy.held", this.#givers()),
      line("former-proxies", "proxy.former", this.#formerGivers()),
      this.#otherProxies === "old" && h("p.muted.small", { id: "other-proxies" }, say("proxy.others")),
      this.#otherProxies === "new" && Object.assign(notice("warn", say("proxy.news"), say("proxy.others")), { id: "new-proxies" }),
    ]);
  }

  /** A page cannot know of links that were opened at another gateway's site, so anybody may give a name. @param {boolean} isBrief */
  #banner(isBrief) {
    if (this.#name) return namedBanner(this.#name, this.#serial);
    const onclick = () => cover(() => this.#askForName(true));
    return h("p.holder", h("strong", numberOf(this.#serial)), this.#isStanding && !isBrief && h("button", { id: "add-name", onclick }, say("holder.addName")));
  }

  /** For a standing link, which stays in the page from one poll to the next. @param {boolean} isJustOpened */
  watchForOthers(isJustOpened) {
    this.#isStanding = true;
    if (isJustOpened) this.#seen.leaveTrace();
    // Opening a link says who is voting. But later a bare number would not tell its holder from the others.
    if (!isJustOpened) this.mayHaveChanged();
    else if (!this.#name && this.#seen.hasOthers()) cover(() => this.#askForName());
    this.#seen.watch(() => this.askIfShared());
    document.addEventListener("visibilitychange", () => {
      if (!document.hidden) return;
      this.mayHaveChanged();
      if (isOnTheWayToABallot()) redraw();
    });
  }

  /** Somebody else may be holding the device now. One that is known to be shared then hides its receipts too. */
  mayHaveChanged() {
    this.askBeforeNextBallot();
    this.askIfShared();
  }

  askBeforeNextBallot() {
    setGate(() => this.#question({ isRoutine: true }));
  }

  askIfShared() {
    if (this.#seen.hasOthers()) this.ask();
  }

  ask() {
    this.#seen.keepDoubt(true);
    cover(() => this.#question({ isRoutine: false }));
  }

  /** Nobody knows their voter number, but they do know whether they share the device. @param {{isRoutine: boolean}} why */
  #question({ isRoutine }) {
    const { openedMs } = this.#seen.read();
    const onclick = () => {
      this.#seen.keepDoubt(undefined);
      setGate();
      cover();
      this.onConfirmed();
    };
    const goOn = (/** @type {unknown[]} */ ...words) => h("button.primary", { id: "it-is-me", "data-routine": isRoutine, onclick }, h("span", words));
    const named = (/** @type {string} */ name) => [goOn(say("who.me"), " ", quoted(name)), notice("plain", say("who.other"), say("who.other.text"))];
    const unnamed = () => (this.#seen.hasOthers()
      ? notice("warn", say("who.other.text"), h("p", { id: "whose" }, numberOf(this.#serial), ". ", openedMs && say("who.opened", { date: sayDate(openedMs) })))
      : [notice("warn", say("who.shared"), say("who.other.text")), goOn(say("who.onlyMe"), " · ", numberOf(this.#serial))]);
    return [
      { heading: say("who"), lead: say(isRoutine ? "who.each" : "who.text") },
      this.#name ? named(this.#name) : unnamed(),
      h("button.wide", { id: "leave", onclick: () => this.leave() }, say("who.leave")),
    ];
  }

  /** @param {boolean} [isOptional] */
  #askForName(isOptional) {
    const field = /** @type {HTMLInputElement} */ (h("input", { id: "given-name", required: true, pattern: ".*\\S.*", maxlength: longestName, autocomplete: "off", dir: "auto" }));
    /** @param {Event} event */
    const onsubmit = (event) => {
      event.preventDefault();
      this.#name = field.value.trim();
      this.#seen.keepName(this.#name);
      cover();
    };
    return [
      { heading: say("who"), lead: say("who.name.text") },
      h("form.card.stack", { onsubmit }, h("label.field", say("who.name"), field), h("button.primary", say("who.go"))),
      isOptional && h("button.wide", { onclick: () => cover() }, say("who.noName")),
    ];
  }

  leave() {
    forgetPass();
    this.#seen.keepName(undefined);
    location.replace(votePath);
  }
}
