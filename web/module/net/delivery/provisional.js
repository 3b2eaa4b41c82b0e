// Casts a ballot whose key may have had only an earlier era's proof, which retired keys could forge.
// Under a forger's key the ballot would show its vote. So only its stub goes, until the present era proves the same key.

import { concat, equal, fromBase64, toBase64, utf8 } from "../../bytes.js";
import { Refusal } from "../../refusal.js";
import { deliver } from "./delivery.js";

/** @import { Network, Options, Route } from "./delivery.js" */

/** A poll's terms are a hash that names its questions and its key. Unproved ones follow a sealed ballot, and this follows them. */
const [termsSize, unprovedMark] = [32, utf8("for an unproved key")];

/**
 * Whoever saves the ballot saves the doubt with it.
 * @type {(ballot: Uint8Array, unproved?: Uint8Array) => string}
 */
export const seal = (ballot, unproved) => toBase64(unproved ? concat(ballot, unproved, unprovedMark) : ballot);

/** @type {(sealed: string) => {ballot: Uint8Array, unproved?: Uint8Array}} */
export function unseal(sealed) {
  const bytes = fromBase64(sealed);
  if (!equal(bytes.subarray(-unprovedMark.length), unprovedMark)) return { ballot: bytes };
  const rest = bytes.subarray(0, -unprovedMark.length);
  return { ballot: rest.slice(0, -termsSize), unproved: rest.slice(-termsSize) };
}

/** It waits likewise for confirm, which comes with a ballot whose poll was guessed. @type {(sealed: ReturnType<typeof unseal>, way: () => [Route, Network], provedTerms: (signal: AbortSignal) => Promise<Uint8Array | undefined>, options?: Options, confirm?: (signal?: AbortSignal) => Promise<void>) => ReturnType<typeof deliver>} */
export async function deliverOnceProved({ ballot, unproved }, way, provedTerms, options = {}, confirm) {
  if (!unproved && !confirm) return deliver(ballot, ...way(), options);

  let tickets = options.tickets;
  const onTickets = (/** @type {string[]} */ all) => {
    tickets = all;
    options.onTickets?.(all);
  };
  const holding = new AbortController();
  const signal = options.signal ? AbortSignal.any([options.signal, holding.signal]) : holding.signal;
  const proved = unproved && provedTerms(signal).then((terms) => {
    if (!terms || !equal(terms, unproved)) throw new Refusal("BadProof", "the ballot was not sent, since it is for a key that the present keepers do not prove");
  });
  const confirmed = confirm?.(signal);
  // A stub can fetch an old receipt from a poll that the voter did not mean.
  const early = deliver(ballot, ...way(), { ...options, signal, onTickets }, true).then(async (receipt) => (await confirmed, receipt));
  const receipt = await Promise.race([Promise.all([proved, confirmed]).then(() => undefined), early]).finally(() => holding.abort());
  return receipt || deliver(ballot, ...way(), { ...options, tickets });
}
