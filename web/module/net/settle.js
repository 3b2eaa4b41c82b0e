// Settles which network to believe.

import { Evidence } from "../log/evidence.js";
import { checked, Refusal } from "../refusal.js";
import { Link } from "./gateways.js";
import { read } from "./read.js";

const trimmed = (url) => url.replace(/\/+$/, "");

/** Takes a genesis or a request, and other URLs for some gateways by their keys. */
export function urlsOf({ gateways }, reachAt = {}) {
  return (gateways ?? []).map(({ key, url }) => trimmed(reachAt[key] ?? url));
}

/** Takes the same, and returns each gateway's key by its URL. */
export function keysOf(listing, reachAt) {
  return new Map(urlsOf(listing, reachAt).map((url, i) => [url, listing.gateways[i].key]));
}

/** Takes the options of connect. Returns what checks the network's claims, whom to ask, and the link to them. */
export async function settle({ gateways = [], networkId, genesis, trustGateway, roundTripMs, reachAt, ...options }) {
  if (!genesis && (gateways.length === 0 || !(networkId || trustGateway))) {
    throw new TypeError("connect needs genesis, or else gateways and one of networkId and trustGateway");
  }
  gateways = gateways.map(trimmed);
  const link = new Link();
  if (roundTripMs) link.noteRoundTrip(roundTripMs);
  const trust = (text) => {
    const evidence = checked(() => new Evidence(text));
    if (networkId && evidence.id !== networkId.toLowerCase()) throw new Refusal("WrongNetwork", `this is network ${evidence.id}, not ${networkId}`);
    return evidence;
  };
  const fetchGenesis = async (call) => trust((await call("GetGenesis", { brief: true }))?.genesis);
  const evidence = genesis ? trust(genesis) : await read(gateways, link, fetchGenesis, options);
  link.eras = evidence.eras;
  const { settings } = evidence.eras.present;
  return { evidence, gateways: [...gateways, ...urlsOf(settings)], keys: keysOf(settings), link, reachAt };
}
