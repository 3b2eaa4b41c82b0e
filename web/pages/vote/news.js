// Keeps an open page up with its roll's polls.

import { pause } from "../../module/net/gateways.js";

/** @import { AgendaItem, Following, Network } from "../../module/quorumglass.js" */

/**
 * Calls back with each list, while the page is in view. A browser has few connections to a site, and
 * a member who opens their link for each motion leaves many tabs behind. With everyMs, the first question waits too.
 * @param {Network} network
 * @param {number} roll
 * @param {Following} options
 * @param {(items: AgendaItem[]) => void} hear
 */
export async function followWhileShown(network, roll, { signal, ...options }, hear) {
  if (options.everyMs) await pause(options.everyMs, signal);
  while (!signal?.aborted) {
    const spell = new AbortController();
    const ended = new Promise((resolve) => spell.signal.addEventListener("abort", resolve));
    document.addEventListener("visibilitychange", () => spell.abort(), { signal: spell.signal });
    signal?.addEventListener("abort", () => spell.abort(), { signal: spell.signal });
    if (!document.hidden) for await (const items of network.agenda(roll, { ...options, signal: spell.signal })) hear(items);
    await ended;
  }
}
