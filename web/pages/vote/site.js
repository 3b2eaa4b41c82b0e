// Where the page is served from: a gateway, or a static site that names some.

/** The page brings the genesis, which saves a request. @type {{genesis: string, key?: string, gateways?: string[], keepers?: any, preview?: any, details?: any}} */
export const given = JSON.parse(document.getElementById("given")?.textContent ?? "{}");

/** A static site may have the page in any folder. */
export const votePath = given.gateways ? location.pathname : "/vote";

/** Only gateways have the explorer. @param {number} poll */
export const resultsAddress = (poll) => `${given.gateways?.[poll % given.gateways.length] ?? ""}/results/${poll}`;

/** A gateway can be reached where the page came from, whatever URL it is listed at. */
export function firstGateways() {
  if (!given.gateways) return { gateways: [location.origin], reachAt: { [given.key ?? ""]: location.origin } };
  // Links spread voters over the gateways, and here no link names one.
  const first = Math.floor(Math.random() * given.gateways.length);
  return { gateways: [...given.gateways.slice(first), ...given.gateways.slice(0, first)] };
}
