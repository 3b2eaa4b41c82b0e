// Which gateways a poll has now. They are those of the settings in force, and then its own.

import { checked, Refusal } from "../../refusal.js";
import { within } from "../gateways.js";
import { keysOf, urlsOf } from "../settle.js";

/** @typedef {import("../../log/rows.js").Message} Message */

/** How long a look may take, and serves. Voters in trouble come in crowds. */
const lookMs = 5000;

/** It needs no witness: a poll goes by proved settings only if they are later than its request, and so than any other list. */
export class Listing {
  #evidence;
  #reachAt;
  #leaf = -1;
  #number = 0;
  /** @type {Message[]} */
  #gateways = [];
  #lookedAt = -Infinity;
  #looked = Promise.resolve();
  /** @type {(() => void)[]} */
  #listeners = [];

  /**
   * @param {import("../../log/evidence.js").Evidence} evidence
   * @param {Record<string, string>} [reachAt]
   */
  constructor(evidence, reachAt) {
    this.#evidence = evidence;
    this.#reachAt = reachAt;
  }

  /** The listed gateways' keys, by URL. */
  get keys() {
    return /** @type {Map<string, string>} */ (keysOf({ gateways: this.#gateways }, this.#reachAt));
  }

  /**
   * @param {import("./delivery.js").Route} route
   * @returns {string[]}
   */
  urlsOf({ gateways, leaf, spec }) {
    if (this.#leaf < leaf) return gateways;
    /** @type {Message[]} */
    const all = [...this.#gateways, ...(spec.gateways ?? [])];
    const distinct = all.filter(({ key }, i) => all.findIndex((other) => other.key === key) === i);
    return all.length > 0 ? urlsOf({ gateways: distinct }, this.#reachAt) : gateways;
  }

  /**
   * Resolves when the listing is as fresh as it can be made.
   * @param {import("./delivery.js").Read} read
   * @param {() => void} [onAnswer] is called after each gateway's, since a second may never come
   */
  look(read, onAnswer) {
    if (performance.now() - this.#lookedAt >= lookMs) {
      [this.#lookedAt, this.#listeners] = [performance.now(), []];
      this.#looked = within(lookMs, undefined, (/** @type {AbortSignal} */ signal) => read((call) => this.#hear(call), { signal })).catch(() => {});
    }
    if (onAnswer) this.#listeners.push(onAnswer);
    return this.#looked;
  }

  /** Takes up the gateways of some settings, and throws if their proof fails. @param {{proof: Message}} response */
  note(response) {
    const { gateways } = checked(() => this.#evidence.settings(response));
    const leaf = response.proof ? Number(response.proof.leaves[0].index ?? 0) : -1;
    const number = Number(this.#evidence.settingsNumber(response)); // a reset can take the leaf back, but not this
    if (number > this.#number) [this.#number, this.#leaf, this.#gateways] = [number, leaf, gateways ?? []];
  }

  /** @param {import("./delivery.js").Call} call */
  async #hear(call) {
    const response = await call("GetSettings", { orOld: true });
    this.note(response);
    for (const listener of [...this.#listeners]) listener();
    // A read goes on until a second gateway has said the same.
    throw response.old ? new Refusal("Unavailable", "its settings may be out of date") : new Refusal("NotFound", "it shows no later settings");
  }
}
