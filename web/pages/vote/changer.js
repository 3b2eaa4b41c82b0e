// One voter's change code, and the ballot that they are about to replace.

import { newChangeCode } from "../../module/quorumglass.js";
import { keptParents } from "./storage.js";

/** @import { Network, Poll, Receipt, Retrying } from "../../module/quorumglass.js" */

export class Changer {
  #network;
  #drawer;
  #pass;
  #newCode;
  /** @type {string | undefined} The one that this page has used, in case the drawer cannot keep it. */
  #code;
  /** @type {{sealed?: string, turn: number, code: string} | undefined} Set while a change is being made. Of a ballot that has not come, the turn is the least that it can be. */
  #parent;

  /**
   * @param {Network} network
   * @param {import("./storage.js").Drawer} drawer
   * @param {string} pass
   * @param {() => string} [newCode]
   */
  constructor(network, drawer, pass, newCode = newChangeCode) {
    this.#newCode = newCode;
    this.#network = network;
    this.#drawer = drawer;
    this.#pass = pass;
  }

  /** @returns {string | undefined} */
  get code() {
    return this.#code ?? this.#drawer.readCode();
  }

  get hasUnsavedCode() {
    return this.code !== this.#drawer.readCode();
  }

  /** That of the ballot which is being made. */
  get turn() {
    return this.#parent ? this.#parent.turn + 1 : 0;
  }

  /** Returns what Poll.makeBallot takes. A new code is kept before any ballot can have it. @param {Poll} poll */
  termsIn(poll) {
    if (this.#parent) return { code: this.#parent.code, replaces: this.#parent.sealed };
    if (poll.changes > 0) this.#keep(this.code ?? this.#newCode());
    return { code: this.#code };
  }

  /** A typed code is kept only once a change is cast with it, since the receipt is what offers to forget it. */
  commit() {
    if (this.#parent) this.#keep(this.#parent.code);
  }

  /**
   * Begins to replace the voter's last ballot, wherever it was cast. It reports whether the code fits that.
   * @type {(poll: Poll, last: Receipt, code: string | undefined, options: Retrying) => Promise<boolean>}
   */
  async start(poll, last, code = this.code, options = {}) {
    if (!code) return false;
    const sealed = this.keptBallotOf(last) ?? (await this.#network.ballotOf(last, options));
    try {
      poll.checkChange(this.#pass, { code, replaces: sealed });
    } catch {
      return false;
    }
    this.#parent = { sealed, turn: last.turn ?? 0, code };
    return true;
  }

  /**
   * Begins to replace a last ballot that the network has yet to show. Only the code's form can be checked.
   * @type {(poll: Poll, turn: number, code: string) => boolean}
   */
  startUnseen(poll, turn, code) {
    try {
      poll.checkChange(this.#pass, { code });
    } catch {
      return false;
    }
    this.#parent = { turn, code };
    return true;
  }

  /** @type {(receipt: Receipt) => string | undefined} */
  keptBallotOf({ fingerprint }) {
    return keptParents().find((/** @type {{fingerprint: string}} */ kept) => kept.fingerprint === fingerprint)?.sealed;
  }

  stop() {
    this.#parent = undefined;
  }

  forgetCode() {
    this.#code = undefined;
    this.#drawer.dropCode();
  }

  /** @param {string} code */
  #keep(code) {
    this.#code = code;
    this.#drawer.writeCode(code);
  }
}
