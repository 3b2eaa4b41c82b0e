// Finds the network's latest settings, from which a payment follows. Any one gateway may prove old ones.

import { checked, Refusal } from "../refusal.js";
import { read } from "./read.js";

/** How long the first answer waits for a second. It outlasts a gateway's restart. */
const witnessWaitMs = 15_000;

/** Returns proved settings, and their place in the log. */
export async function settingsFrom(call, evidence) {
  const response = await call("GetSettings");
  return checked(() => ({ settings: evidence.settings(response), index: response.proof ? Number(response.proof.leaves[0].index ?? 0) : -1 }));
}

/** Returns the latest settings that two distinct gateways show, or all that there are to ask. */
export async function witnessedSettings({ evidence, gateways, link }, { signal, onRetry } = {}) {
  const done = new AbortController();
  const options = { signal: signal ? AbortSignal.any([signal, done.signal]) : done.signal, onRetry };
  const [asked, heard] = [[...new Set(gateways)], []];
  const noWitness = () => new Refusal("Unavailable", `no second gateway bears out the settings that ${heard[0]} shows`);
  let latest, timer;
  const hear = async (gateway) => {
    const answer = await read([gateway], link, (call) => settingsFrom(call, evidence), options);
    heard.push(gateway);
    if (!latest || answer.index > latest.index) latest = answer;
    timer ??= setTimeout(() => done.abort(), witnessWaitMs);
    if (!suffice(heard, asked, evidence.genesis, latest.settings)) throw noWitness();
  };
  try {
    await Promise.any(asked.map(hear));
    return latest.settings;
  } catch ({ errors }) {
    signal?.throwIfAborted();
    throw heard.length > 0 ? noWitness() : errors[0];
  } finally {
    clearTimeout(timer);
    done.abort();
  }
}

/** An address that the settings do not list may be a second name of a gateway that they do, and so is no witness. */
function suffice(heard, asked, genesis, settings) {
  const keyOf = (address, { gateways }) => gateways?.find(({ url }) => url.replace(/\/+$/, "") === address)?.key;
  const current = asked.filter((address) => keyOf(address, settings) || !keyOf(address, genesis));
  const keys = new Set(heard.map((address) => keyOf(address, settings)).filter(Boolean));
  return keys.size >= 2 || (current.length > 0 ? current : asked).every((address) => heard.includes(address));
}
