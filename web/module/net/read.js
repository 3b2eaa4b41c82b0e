// Asks one gateway after another until one gives an answer that holds.

import { Refusal } from "../refusal.js";
import { drive } from "./drive.js";
import { call } from "./gateways.js";
import { Race } from "./race.js";

const leastPatienceMs = 1000;

/**
 * Returns the first result of ask(call), which checks what it is told. A slow gateway is not hung
 * up on, but the next is asked too. One that is caught in a lie is not asked again. A refusal
 * cannot be proved, so it stands once a second gateway repeats it, or the others have had their chance.
 */
export function read(gateways, link, ask, { signal, onRetry } = {}) {
  const race = new Race([...new Set(gateways)]);
  const refusals = [];
  let lastLie;

  const hear = (gateway, error, now, driver) => {
    if (!(error instanceof Refusal)) return driver.reject(error);
    if (error.retryable) {
      race.failed(gateway, now);
      return race.has("untried") || onRetry?.(error);
    }
    race.drop(gateway);
    if (error.reason === "FalseAnswer") lastLie = error;
    else if (refusals.some(({ reason }) => reason === error.reason)) driver.reject(error);
    else refusals.push(error);
  };

  return drive((now, driver) => {
    const hasHope = race.has("untried") || race.countedOn(now) > 0;
    if (race.left === 0 || (refusals.length > 0 && !hasHope)) return driver.reject(refusals[0] ?? lastLie);
    const gateway = race.next(now, 1, leastPatienceMs + 3 * link.roundTrip);
    if (gateway === undefined) return race.wake(now);
    driver.start(gateway, async (hangUp, report) => {
      try {
        driver.resolve(await ask((method, request) => call(gateway, method, request, { signal: hangUp, link })));
      } catch (error) {
        report((then) => hear(gateway, error, then, driver));
      }
    });
    return race.wake(now);
  }, signal);
}
