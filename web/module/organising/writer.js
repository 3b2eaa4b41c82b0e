// Makes an organiser's writes, other than requests, and has each one proved.

import { read } from "../net/read.js";
import { hearTwo } from "../net/second.js";
import { checkClock, openWrite, settleWrite, signWrite } from "../net/write.js";
import { checked, Refusal } from "../refusal.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Call, Evidence } from "../net/rolls.js" */
/** @typedef {{evidence: Evidence, gateways: string[], keys: Map<string, string>, link: import("../net/gateways.js").Link}} Network */

export class Writer {
  #secret;

  /**
   * @param {Network} network
   * @param {Uint8Array} secret that of the account which pays
   */
  constructor(network, secret) {
    this.network = network;
    this.#secret = secret;
  }

  /** Asks one gateway after another, from the one that turn picks. @type {<T>(ask: (call: Call) => Promise<T>, options?: Retrying, turn?: number) => Promise<T>} */
  read(ask, options, turn = 0) {
    const { gateways, link, keys } = this.network;
    return read(gateways.map((_, i) => gateways[(i + turn) % gateways.length]), link, ask, { ...options, keys });
  }

  /** Gives the answers of two gateways if two are up, and at least one. @type {<T>(ask: (call: Call) => Promise<T>, options?: Retrying) => Promise<T[]>} */
  async readTwo(ask, options) {
    const answers = await hearTwo(this.network, ask, options);
    options?.signal?.throwIfAborted();
    return answers.length > 0 ? answers : [await this.read(ask, options)];
  }

  /** @type {(action: object, registrar?: Uint8Array, nonce?: Uint8Array) => Record<string, string>} */
  sign(action, registrar, nonce = crypto.getRandomValues(new Uint8Array(16))) {
    return signWrite(this.#secret, this.network.evidence.id, action, nonce, registrar);
  }

  /** @type {(action: object, options?: Retrying, registrar?: Uint8Array, nonce?: Uint8Array) => Promise<number>} */
  async make(action, options, registrar, nonce) {
    await checkClock(this.network, options);
    return this.settle(this.sign(action, registrar, nonce), options);
  }

  /** Returns the number of the poll or roll that a write made or changed. @type {(signed: Record<string, string>, options?: Retrying) => Promise<number>} */
  settle(signed, options) {
    const { cancel } = /** @type {{cancel?: {job: string}}} */ (openWrite(signed));
    /** @type {(call: Call, outcome?: {leaf?: string}) => Promise<number>} */
    const prove = (call, outcome) => (cancel ? this.#proveCancelled(call, Number(cancel.job)) : this.#proveLeaf(call, outcome?.leaf, signed));
    return settleWrite(this.network, signed, prove, options);
  }

  /** @type {(call: Call, id: number) => Promise<number>} */
  async #proveCancelled(call, id) {
    const response = await call("GetJob", { id, withProof: true, atLeast: "STAGE_FAILED" });
    if (checked(() => this.network.evidence.record(id, response)).final?.failure !== "Cancelled") throw notLogged();
    return id;
  }

  /** The ledger has checked a leaf's signature, so that stands for the whole write. @type {(call: Call, leaf: string | undefined, signed: Record<string, string>) => Promise<number>} */
  async #proveLeaf(call, leaf, { signature }) {
    const { proof } = await call("GetLeaves", { from: leaf, limit: 1 });
    const [event] = checked(() => this.network.evidence.eras.events(proof));
    if (event?.signed?.[0].signature !== signature) throw notLogged();
    return Number(event.rollMade?.roll.id ?? event.rollChanged?.roll ?? event.job);
  }
}

const notLogged = () => new Refusal("FalseAnswer", "the log does not show the write that it claims to have made");
