// Follows a roll's list of polls. A list is one gateway's word, and only says which polls to fetch.

import { nameOf } from "../records.js";
import { asItsFault, Refusal } from "../refusal.js";
import { call, pause, within } from "./gateways.js";

/** @import { AgendaItem, Following } from "../quorumglass.js" */

/** A gateway holds an answer for at most 10 s. */
const silenceMs = 13_000;
/** Between two questions, so that a gateway which never holds its answer cannot keep this device busy. */
const leastGapMs = 200;
const longestRetryMs = 5000;

/** @type {(item: Record<string, any>) => AgendaItem} */
export const itemOf = ({ id, stage, title = "", opensMs = 0, closesMs, election }) => ({
  id: Number(id), stage: nameOf(stage), title: String(title), opensMs: Number(opensMs), closesMs: Number(closesMs), ...(election && { electionNonce: String(election) }),
});

/**
 * Stays with the first gateway, which is the caller's choice, for as long as that answers.
 * A stand-in could leave a poll out, so it is kept only until another is seen to answer.
 * A list that may be old is given only as the first, so that a voter can get a ticket while the ledger is out.
 * @param {{gateways: string[], link: import("./gateways.js").Link, listing?: import("./delivery/listing.js").Listing}} network
 * @param {number} roll
 * @param {Following} [options]
 * @returns {AsyncGenerator<AgendaItem[]>}
 */
export async function* followAgenda({ gateways, link, listing }, roll, { signal, onRetry, everyMs } = {}) {
  const urls = [...new Set(gateways)];
  let [at, failures, hasYielded] = [0, 0, false];
  /** @type {string | undefined} */
  let unlessDigest;
  const ask = (/** @type {AbortSignal} */ signal) => call(urls[at], "GetAgenda", { roll, unlessDigest, orOld: true }, { signal, link });
  /** @type {number | undefined} */
  let relief;
  let [probes, probedAt] = [0, -Infinity];
  const noteListed = () => urls.push(...[...(listing?.keys.keys() ?? [])].filter((url) => !urls.includes(url)));
  // This goes on beside the stand-in's call, so that a gateway which hangs delays no news.
  const seekRelief = () => {
    const others = [...urls.keys()].filter((other) => other !== at);
    const other = others[probes++ % others.length];
    probedAt = performance.now();
    within(silenceMs, signal, (/** @type {AbortSignal} */ signal) => call(urls[other], "GetAgenda", { roll, orOld: true }, { signal })).then(({ old }) => old || (relief = other), () => {});
  };
  while (!signal?.aborted) {
    if (relief !== undefined && at > 0) [at, unlessDigest] = [relief, undefined];
    relief = undefined;
    if (at > 0 && failures === 0 && performance.now() - probedAt > silenceMs) seekRelief();
    let items, old;
    try {
      const answer = await within(silenceMs + 3 * link.roundTrip, signal, ask);
      items = (answer.items ?? []).map(itemOf);
      if (answer.old) {
        [old, items] = [items.map((/** @type {AgendaItem} */ item) => ({ ...item, mayBeOld: true })), undefined];
        throw new Refusal("Unavailable", "its list of polls may be out of date");
      }
      hasYielded = true;
      [unlessDigest, failures] = [everyMs ? undefined : answer.digest, 0];
    } catch (error) {
      noteListed();
      [at, unlessDigest] = [(at + 1) % urls.length, undefined];
      if (++failures >= urls.length && !signal?.aborted) onRetry?.(asItsFault(error));
    }
    if (items && !signal?.aborted) yield items;
    if (old?.length && !hasYielded && !signal?.aborted) {
      hasYielded = true;
      yield old;
    }
    // A whole room loses its gateway at one moment, and should not come back at one.
    await pause(items ? (everyMs ?? leastGapMs) : Math.random() * Math.min(leastGapMs * 2 ** failures, longestRetryMs), signal);
  }
}
