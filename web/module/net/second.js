// One gateway can prove an old truth, and hide what came later. These ask a second, as internal/net/client does.

import { call } from "./gateways.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Call } from "./rolls.js" */
/** @import { Network } from "../organising/writer.js" */

const atOnce = 3;
const waitMs = 5000;
/** One broken connection does not show that a gateway is down. */
const [tries, pauseMs] = [3, 40];
/** A job has several steps, and must not wait for the same gateway at each. */
const restMs = 30_000;
/** For each link, until when the gateways that did not answer in time are passed over. @type {WeakMap<object, Map<string, number>>} */
const resting = new WeakMap();

/**
 * Returns the answers of gateways until two distinct ones have given one. Each has a few tries, and a silent one
 * is waited for only some seconds, so there may be fewer, or none.
 * @type {<T>(network: Omit<Network, "evidence">, ask: (call: Call) => Promise<T>, options?: Retrying) => Promise<T[]>}
 */
export async function hearTwo({ gateways, keys, link }, ask, options = {}) {
  const done = new AbortController();
  const signal = options.signal ? AbortSignal.any([options.signal, done.signal]) : done.signal;
  const rests = resting.get(link) ?? new Map();
  resting.set(link, rests);
  const unasked = [...new Set(gateways)].filter((gateway) => !(rests.get(gateway) > performance.now()));
  const [pending, witnesses] = [new Set(), new Set()];
  const giveUp = () => {
    for (const gateway of pending) rests.set(gateway, performance.now() + restMs);
    done.abort();
  };
  /** @type {Awaited<ReturnType<typeof ask>>[]} */
  const answers = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  const hear = async (/** @type {string} */ gateway) => {
    answers.push(await ask((method, request) => call(gateway, method, request, { signal, link })));
    if (keys.has(gateway) && witnesses.add(keys.get(gateway)).size >= 2) done.abort();
  };
  /** Whatever it says instead of an answer, it is no witness. @type {(gateway: string, left: number) => Promise<void>} */
  const attempt = (gateway, left) => hear(gateway).catch(async (error) => {
    if (!error?.retryable || left === 1 || signal.aborted) return;
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
    if (!signal.aborted) await attempt(gateway, left - 1);
  });
  const work = async () => {
    for (let gateway = unasked.shift(); gateway && !signal.aborted; gateway = unasked.shift()) {
      pending.add(gateway);
      await attempt(gateway, tries);
      pending.delete(gateway);
      timer ??= setTimeout(giveUp, waitMs + 3 * link.roundTrip);
    }
  };
  await Promise.all(Array.from({ length: atOnce }, work));
  clearTimeout(timer);
  return answers;
}

/**
 * Returns what get gives, once a second gateway has had its chance to show a reset that undoes it.
 * @type {<T>(network: Network, get: () => Promise<T>, options?: Retrying) => Promise<T>}
 */
export async function inPresentEra(network, get, options) {
  const { eras } = network.evidence;
  const era = eras.present;
  const value = await get();
  if (value === null) return value;
  await hearTwo(network, (call) => call("GetEras", {}), options);
  options?.signal?.throwIfAborted();
  return eras.present === era ? value : get();
}
