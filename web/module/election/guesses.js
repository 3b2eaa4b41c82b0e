// A member who names no poll is given an election from one gateway's list, which may be old or false.
// So their ballots' stubs go at once, and the ballots only once other lists show no rival (journal/bugs/module-took-an-old-election.md).

import { itemOf } from "../net/agenda.js";
import { pause } from "../net/gateways.js";
import { Refusal } from "../refusal.js";

/** @import { AgendaItem } from "../quorumglass.js" */
/** @import { Call } from "./search.js" */

const retryMs = 500;

/**
 * Refuses a list that may be old, after it has given it to onOld.
 * @type {(call: Call, roll: number, onOld?: (items: AgendaItem[]) => void) => Promise<AgendaItem[]>}
 */
export async function freshListFrom(call, roll, onOld) {
  const { items = [], old } = await call("GetAgenda", { roll, orOld: true });
  if (!old) return items.map(itemOf);
  onOld?.(items.map(itemOf));
  throw new Refusal("Unavailable", "its list of polls may be out of date");
}

/**
 * Looks for rivals, and throws if it finds one. It says whether it could tell.
 * @typedef {(signal?: AbortSignal) => Promise<boolean>} Look
 */

/** The guesses that have not been confirmed. */
export class Guesses {
  /** @type {Map<string, {look: Look, first: Promise<boolean>}>} */
  #byBallot = new Map();

  /** With no look, the member has named these polls. @type {(polls: number[], serial: number, look?: Look) => void} */
  note(polls, serial, look) {
    const keys = polls.map((poll) => `${poll} ${serial}`);
    const forget = () => keys.forEach((key) => this.#byBallot.delete(key));
    if (!look) return forget();
    const first = look();
    for (const key of keys) this.#byBallot.set(key, { look, first });
    first.then((isConfirmed) => isConfirmed && forget(), () => {});
  }

  /** @type {(voter: {poll: number, serial: number}) => ((signal?: AbortSignal) => Promise<void>) | undefined} */
  confirmationOf({ poll, serial }) {
    const guess = this.#byBallot.get(`${poll} ${serial}`);
    return guess && (async (signal) => {
      for (let isConfirmed = await guess.first; !isConfirmed; isConfirmed = await guess.look(signal)) {
        await pause(retryMs, signal);
        signal?.throwIfAborted();
      }
      this.#byBallot.delete(`${poll} ${serial}`);
    });
  }
}
