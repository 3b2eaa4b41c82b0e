// The proxies of all a holder's links that this device has opened. A letter spreads them over several QR codes,
// and each may open in a tab of its own. They can vote, so what outlasts the tab is encrypted under the holder's own pass, which does not.

import { fromBase64, toBase64, utf8 } from "../../module/bytes.js";
import { sha256 } from "../../module/crypto/chain.js";
import { readPass } from "../../module/quorumglass.js";

/** @typedef {{pass: string, name: string, isOfAnotherLink?: boolean}} Held */

const nonceBytes = 12;

export class Pouch {
  #place;
  #secret;

  /** @param {string} ownPass */
  constructor(ownPass) {
    const derive = (/** @type {string} */ use) => sha256(utf8(`quorumglass/pouch/${use}\n${ownPass}`));
    this.#place = `quorumglass/pouch/${toBase64(derive("place"))}`;
    this.#secret = derive("key");
  }

  #key() {
    return crypto.subtle.importKey("raw", this.#secret, "AES-GCM", false, ["encrypt", "decrypt"]);
  }

  /** @returns {Promise<Held[]>} */
  async #read() {
    const kept = localStorage.getItem(this.#place);
    if (!kept) return [];
    const sealed = fromBase64(kept);
    const plain = await crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.slice(0, nonceBytes) }, await this.#key(), sealed.slice(nonceBytes));
    return JSON.parse(new TextDecoder().decode(plain));
  }

  /** @param {Held[]} held */
  async #write(held) {
    const iv = crypto.getRandomValues(new Uint8Array(nonceBytes));
    const plain = utf8(JSON.stringify(held.map(({ pass, name }) => ({ pass, name }))));
    const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, await this.#key(), plain);
    localStorage.setItem(this.#place, toBase64(Uint8Array.from([...iv, ...new Uint8Array(sealed)])));
  }

  /**
   * Adds a link's proxies, and returns them all. Without storage, or on a site without HTTPS, there are only the link's.
   * @type {(own: Held[]) => Promise<Held[]>}
   */
  async gather(own) {
    const kept = await this.#read().catch(() => []);
    const all = newestOf([...own, ...kept.map((held) => ({ ...held, isOfAnotherLink: true }))]);
    if (hasMore(all, kept)) await this.#write(all).catch(() => {});
    return all;
  }

  /** Calls back when another tab adds to those that this one has. @type {(had: Held[], callback: () => void) => void} */
  watch(had, callback) {
    addEventListener("storage", async ({ key }) => key === this.#place && hasMore(await this.#read().catch(() => []), had) && callback());
  }
}

/** @type {(some: Held[], others: Held[]) => boolean} */
const hasMore = (some, others) => some.some(({ pass }) => !others.some((other) => other.pass === pass));

/** A proxy that is given again has a later pass. @param {Held[]} all */
function newestOf(all) {
  /** @type {Map<number, Held>} */
  const bySerial = new Map();
  for (const held of all) {
    const { serial, generation = 0 } = readPass(held.pass);
    const other = bySerial.get(serial);
    if (!other || (readPass(other.pass).generation ?? 0) < generation) bySerial.set(serial, held);
  }
  return [...bySerial.values()];
}
