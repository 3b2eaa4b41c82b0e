// What the voting page remembers. A pass can vote and a draft shows the answers, so they
// stay in one tab's session and no longer than they are needed. A sealed ballot and a
// receipt reveal nothing of the vote, so they stay on the device, shared by its tabs.
// Openings are never stored.

const passKey = "quorumglass/pass";
const languageKey = "quorumglass/language";
const addressPattern = /^(\d{1,15})\/(\d{1,9})$/;

/** Storage throws when it is full or turned off. The page then makes do without. */
function attempt(action) {
  try {
    return action();
  } catch {
    return null;
  }
}

/** A voter's address names the poll and serial. It is no secret, and finds the receipt later. */
export function addressOf({ poll, serial }) {
  return `/vote#${poll}/${serial}`;
}

function voterAt(address) {
  const match = addressPattern.exec(address);
  return match && { poll: Number(match[1]), serial: Number(match[2]) };
}

/** Returns the tab's pass and the voter in the address, and moves a pass out of the address bar. */
export function readAddress() {
  const fragment = location.hash.slice(1);
  const voter = voterAt(fragment);
  if (voter || !fragment) return { voter, pass: attempt(() => sessionStorage.getItem(passKey)) };
  attempt(() => sessionStorage.setItem(passKey, fragment));
  history.replaceState(null, "", "/vote");
  return { voter: null, pass: fragment };
}

export function forgetPass() {
  attempt(() => sessionStorage.removeItem(passKey));
}

export function chosenLanguage() {
  return attempt(() => localStorage.getItem(languageKey));
}

export function rememberLanguage(code) {
  attempt(() => localStorage.setItem(languageKey, code));
}

/** A Drawer holds one voter's draft until it is cast, the {ballot, tickets} until that is answered, and then the {receipt}. */
export class Drawer {
  #key;

  static voters(network) {
    const prefix = Drawer.#prefix(network);
    const keys = attempt(() => Object.keys(localStorage)) ?? [];
    return keys.filter((key) => key.startsWith(prefix)).map((key) => voterAt(key.slice(prefix.length)));
  }

  static #prefix(network) {
    return `quorumglass/${network.id}/`;
  }

  constructor(network, { poll, serial }) {
    this.#key = `${Drawer.#prefix(network)}${poll}/${serial}`;
  }

  readDraft() {
    return attempt(() => JSON.parse(sessionStorage.getItem(this.#key)));
  }

  writeDraft(draft) {
    attempt(() => sessionStorage.setItem(this.#key, JSON.stringify(draft)));
  }

  dropDraft() {
    attempt(() => sessionStorage.removeItem(this.#key));
  }

  read() {
    return attempt(() => JSON.parse(localStorage.getItem(this.#key))) ?? {};
  }

  /** Reports whether the contents will outlast the page. */
  write(contents) {
    return attempt(() => localStorage.setItem(this.#key, JSON.stringify(contents))) !== null;
  }

  addTickets(ballot, tickets) {
    if (this.read().ballot === ballot) this.write({ ballot, tickets });
  }

  /** Drops a ballot, unless another tab has since put something else here. */
  drop(ballot) {
    if (this.read().ballot === ballot) attempt(() => localStorage.removeItem(this.#key));
  }

  /** Calls back when another tab puts something here. */
  watch(callback) {
    addEventListener("storage", (event) => event.key === this.#key && event.newValue && callback());
  }
}
