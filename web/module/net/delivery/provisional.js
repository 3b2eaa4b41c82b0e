// Casts a ballot whose key may have had only an earlier era's proof, which retired keys could forge.
// Under a forger's key the ballot would show its vote. So only its stub goes, until the present era proves the same key.

import { Refusal } from "../../refusal.js";
import { deliver } from "./delivery.js";

/** @import { Network, Options, Route } from "./delivery.js" */

/** Begins a line among a ballot's tickets, so that whoever saves those saves the doubt too. */
const unprovedMark = "unproved ";

/**
 * A poll's terms name its questions and its key. A route has those that a ballot may have been made for, and that are not proved.
 * @type {(ballot: Uint8Array, way: () => [Route & {unproved: Set<string>}, Network], provedTerms: (signal: AbortSignal) => Promise<string | undefined>, options?: Options) => ReturnType<typeof deliver>}
 */
export async function deliverOnceProved(ballot, way, provedTerms, options = {}) {
  const saved = options.tickets ?? [];
  const marks = new Set([...saved.filter((line) => line.startsWith(unprovedMark)), ...[...way()[0].unproved].map((terms) => unprovedMark + terms)]);
  if (marks.size === 0) return deliver(ballot, ...way(), options);

  let tickets = saved.filter((line) => !marks.has(line));
  const onTickets = (/** @type {string[]} */ all) => {
    tickets = all;
    options.onTickets?.([...all, ...marks]);
  };
  onTickets(tickets);
  const holding = new AbortController();
  const signal = options.signal ? AbortSignal.any([options.signal, holding.signal]) : holding.signal;
  const proved = provedTerms(signal).then((terms) => {
    if ([...marks].some((mark) => mark !== unprovedMark + terms)) throw new Refusal("BadProof", "the ballot was not sent, since it may be for a key that the present keepers do not prove");
  });
  const receipt = await Promise.race([proved, deliver(ballot, ...way(), { ...options, signal, tickets, onTickets }, true)]).finally(() => holding.abort());
  return receipt || deliver(ballot, ...way(), { ...options, tickets });
}
