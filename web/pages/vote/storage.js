// What the voting page remembers. A pass can vote and a draft shows the answers, so they
// stay in one tab's session and no longer than they are needed. A sealed ballot and a
// receipt reveal nothing of the vote, so they stay on the device, shared by its tabs.
// So does a change code, which is of no use without the pass. Openings are never stored.

import { proxiesIn } from "../../module/quorumglass.js";
import { votePath } from "./site.js";

const passKey = "quorumglass/pass";
const proxiesKey = "quorumglass/proxies";
const offeredKey = "quorumglass/offered";
const latestKey = "quorumglass/latest";
const languageKey = "quorumglass/language";
const parentsKey = "quorumglass/parents";
const mostPastPolls = 50;
const mostParents = 8;
const mostSeenLinks = 20;
const addressPattern = /^(\d{1,15})\/(\d{1,9})$/;

/** Storage throws when it is full or turned off. The page then makes do without. */
function attempt(action) {
  try {
    return action();
  } catch {
    return null;
  }
}

/** Reports whether it could. An empty value leaves no trace. */
function store(storage, key, value) {
  const text = JSON.stringify(value ?? {});
  return attempt(() => (text === "{}" ? window[storage].removeItem(key) : window[storage].setItem(key, text))) !== null;
}

/** A voter's address names the poll and serial. It is no secret, and finds the receipt later. */
export function addressOf({ poll, serial }) {
  return `${votePath}#${poll}/${serial}`;
}

function voterAt(address) {
  const match = addressPattern.exec(address);
  return match && { poll: Number(match[1]), serial: Number(match[2]) };
}

/** Some mail filters and apps escape a link's "#", which puts the rest of it in the path. If the "&" after the pass is escaped too, so is the name. */
function fragmentOfAddress() {
  let fragment = /^\/vote\/?%(?:25)*23(.*)/.exec(location.pathname)?.[1] ?? location.hash.slice(1);
  while (/^[\w-]+%(?:25)*26/.test(fragment)) fragment = attempt(() => decodeURIComponent(fragment)) ?? fragment.split("%")[0];
  return fragment;
}

/** Returns the tab's pass, its proxies and the voter in the address, and moves a pass out of the address bar. With a link that has just been opened, it gives {name} too. */
export function readAddress() {
  const fragment = fragmentOfAddress();
  const voter = voterAt(fragment);
  if (voter || !fragment) return { voter: successor() ?? voter, pass: attempt(() => sessionStorage.getItem(passKey)), proxies: attempt(() => JSON.parse(sessionStorage.getItem(proxiesKey))) ?? [] };
  const pass = fragment.replace(/^(qg[\w-]+).*/, "$1"); // a sentence or a mail program may add to a link
  const proxies = proxiesIn(fragment);
  forgetPass(); // or the last link's proxies could stay, if the storage is full
  keepPass(pass);
  if (proxies.length > 0) store("sessionStorage", proxiesKey, proxies);
  attempt(() => sessionStorage.removeItem(offeredKey));
  history.replaceState(null, "", votePath);
  const extras = new URLSearchParams(fragment);
  attempt(() => sessionStorage.setItem(languageKey, extras.get("lang") ?? ""));
  return { voter: null, pass, proxies, opened: { name: extras.get("name") } };
}

/** Returns the voter that the address names, unless it has a pass, or is left from an earlier link. */
export const voterInAddress = () => (successor() ? null : voterAt(location.hash.slice(1)));

/** Back must not lead from the tab's latest link to the receipt of an earlier one. If it has, this returns the latest's voter. */
function successor() {
  const [link, latest] = [history.state?.link, latestLink()];
  return link && latest && link !== latest ? voterAt(latest) : null;
}

const latestLink = () => attempt(() => sessionStorage.getItem(latestKey));

export function rememberLink({ poll, serial }) {
  attempt(() => sessionStorage.setItem(latestKey, `${poll}/${serial}`));
}

/** Returns the state for an entry in the history. The questions are step 0. */
export const stateAt = (step = 0) => ({ step, link: latestLink() });

export function keepPass(pass) {
  attempt(() => sessionStorage.setItem(passKey, pass));
}

export function forgetPass() {
  attempt(() => sessionStorage.removeItem(passKey));
  attempt(() => sessionStorage.removeItem(proxiesKey));
}

export function offeredPolls() {
  return attempt(() => JSON.parse(sessionStorage.getItem(offeredKey))) ?? [];
}

export function rememberOffered(polls) {
  attempt(() => sessionStorage.setItem(offeredKey, JSON.stringify(polls)));
}

const pastKey = (network, roll) => `quorumglass/past/${network.id}/${roll}`;

/** Version 3.1 kept no entry's polls. */
export function pastPolls(network, roll) {
  return (attempt(() => JSON.parse(localStorage.getItem(pastKey(network, roll)))) ?? []).map((entry) => ({ polls: [entry], isWhole: true, ...entry }));
}

/** Adds to a roll's list the ended polls that this device has seen on it. A gateway forgets them when it restarts. */
export function withPastPolls(network, roll, items) {
  const listed = new Set(items.flatMap(({ polls }) => polls.map(({ id }) => id)));
  const all = [...items, ...pastPolls(network, roll).filter(({ polls }) => !polls.some(({ id }) => listed.has(id)))].sort((a, b) => b.id - a.id);
  attempt(() => localStorage.setItem(pastKey(network, roll), JSON.stringify(all.filter(({ stage }) => stage === "Complete" || stage === "Failed").slice(0, mostPastPolls))));
  return all;
}

/** The device's last few sealed ballots that could be changed. A change is made from the one that it replaces. */
export function keptParents() {
  return attempt(() => JSON.parse(localStorage.getItem(parentsKey))) ?? [];
}

export function keepParent(fingerprint, sealed) {
  const others = keptParents().filter((kept) => kept.fingerprint !== fingerprint);
  store("localStorage", parentsKey, [{ fingerprint, sealed }, ...others].slice(0, mostParents));
}

/** The one that was picked on this device, or else that of the tab's link. */
export function chosenLanguage() {
  return attempt(() => localStorage.getItem(languageKey) || sessionStorage.getItem(languageKey) || null);
}

export function rememberLanguage(code) {
  attempt(() => localStorage.setItem(languageKey, code));
}

/** The last few links of one roll that this device has opened, and what it knows of one of them. Only a name that was typed outlasts the tab. */
export class SeenLinks {
  #key;
  #serial;

  constructor(network, roll, serial) {
    [this.#key, this.#serial] = [`quorumglass/links/${network.id}/${roll}`, serial];
  }

  #all(storage) {
    return attempt(() => JSON.parse(window[storage].getItem(this.#key))) ?? [];
  }

  #own(storage) {
    return this.#all(storage).find(({ serial }) => serial === this.#serial);
  }

  #note(storage, more) {
    const others = this.#all(storage).filter(({ serial }) => serial !== this.#serial);
    store(storage, this.#key, [{ ...this.#own(storage), ...more, serial: this.#serial }, ...others].slice(0, mostSeenLinks));
  }

  /** Returns {name, openedMs, isInDoubt, oldProxies}, as far as they are known. */
  read() {
    return { ...this.#own("localStorage"), ...this.#own("sessionStorage") };
  }

  open(name) {
    this.#note("sessionStorage", { openedMs: Date.now(), isInDoubt: undefined, oldProxies: undefined, ...(name && { name }) });
  }

  /** Tells the device's other tabs, and its later ones. */
  leaveTrace() {
    this.#note("localStorage", { openedMs: Date.now() });
  }

  /** That the page has asked who is voting must outlast a reload. */
  keepDoubt(isInDoubt) {
    this.#note("sessionStorage", { isInDoubt });
  }

  keepOldProxies(oldProxies) {
    this.#note("sessionStorage", { oldProxies });
  }

  keepName(name) {
    if (name || this.#own("localStorage")) this.#note("localStorage", { name });
    this.#note("sessionStorage", { name });
  }

  hasOthers() {
    return this.#all("localStorage").some(({ serial }) => serial !== this.#serial);
  }

  /** Calls back when another tab opens a link of the roll. */
  watch(callback) {
    addEventListener("storage", ({ key }) => key === this.#key && callback());
  }
}

/** A Drawer holds one voter's draft until it is cast, the {ballot, tickets} until that is answered, and then the {receipt}. A change waits beside the last receipt. */
export class Drawer {
  #key;

  static voters(network) {
    const prefix = Drawer.#prefix(network);
    const keys = attempt(() => Object.keys(localStorage)) ?? [];
    return keys.filter((key) => key.startsWith(prefix)).map((key) => voterAt(key.slice(prefix.length))).filter(Boolean);
  }

  static #prefix(network) {
    return `quorumglass/${network.id}/`;
  }

  constructor(network, { poll, serial }) {
    this.#key = `${Drawer.#prefix(network)}${poll}/${serial}`;
  }

  readSheet() {
    return attempt(() => JSON.parse(sessionStorage.getItem(this.#key)));
  }

  writeSheet(sheet) {
    store("sessionStorage", this.#key, sheet);
  }

  /** The turn of the last change that was begun on this device. */
  readBegun() {
    return Number(attempt(() => localStorage.getItem(`${this.#key}/begun`)));
  }

  writeBegun(turn) {
    store("localStorage", `${this.#key}/begun`, turn);
  }

  /** When, by this device's clock, the voter last cast a change of an unseen ballot ("unseen"), or chose to keep their vote ("kept"). */
  readClick(name) {
    return Number(attempt(() => localStorage.getItem(`${this.#key}/${name}`)));
  }

  writeClick(name, ms) {
    store("localStorage", `${this.#key}/${name}`, ms);
  }

  /** The receipt of a change that was made elsewhere, which the network may cease to show. */
  readLater() {
    return attempt(() => JSON.parse(localStorage.getItem(`${this.#key}/later`)));
  }

  writeLater(receipt) {
    store("localStorage", `${this.#key}/later`, receipt);
  }

  read() {
    return attempt(() => JSON.parse(localStorage.getItem(this.#key))) ?? {};
  }

  hasVoted() {
    const { receipt, ballot } = this.read();
    return Boolean(receipt) && !ballot;
  }

  #write(contents) {
    return store("localStorage", this.#key, contents);
  }

  /** Reports whether the ballot will outlast the page. */
  keepBallot(ballot) {
    return this.#write({ receipt: this.read().receipt, ballot });
  }

  addTickets(ballot, tickets) {
    if (this.read().ballot === ballot) this.#write({ ...this.read(), tickets });
  }

  /** Drops a ballot, unless another tab has since put its own here, and keeps its receipt if it has one. */
  settle(ballot, receipt = this.read().receipt) {
    this.#write({ ...(this.read().ballot !== ballot && this.read()), receipt });
  }

  /** The code is apart from the rest, so that two tabs' ballots have the same one, whichever is counted. */
  readCode() {
    return attempt(() => JSON.parse(localStorage.getItem(`${this.#key}/code`))) ?? undefined;
  }

  writeCode(code) {
    attempt(() => localStorage.setItem(`${this.#key}/code`, JSON.stringify(code)));
  }

  dropCode() {
    attempt(() => localStorage.removeItem(`${this.#key}/code`));
  }

  /** Calls back when another tab puts something here. */
  watch(callback) {
    addEventListener("storage", (event) => event.key === this.#key && event.newValue && callback());
  }
}
