// Makes a change of whichever ballot is a voter's last. If that is slow to come, the change gets its tickets meanwhile.

import { fromBase64, toHex } from "./bytes.js";
import { sha256 } from "./crypto/chain.js";
import { noticeOf } from "./crypto/notice.js";
import { pause } from "./net/gateways.js";
import { Refusal } from "./refusal.js";

/** @import { Changing, Network, Poll, Retrying } from "./quorumglass.js" */
/** @typedef {(stub: Uint8Array, options: import("./quorumglass.js").Casting) => Promise<(withdrawal: Uint8Array) => Promise<void>>} GiveNotice */

/** How long a change waits for its parent before it asks for a ticket without it. */
const noticeAfterMs = 200;
const lookAgainMs = 1000;

/** An option of Poll.makeBallot, by which the same answers get the same ciphertext. It is a secret, and no caller's to choose. */
export const seededBy = Symbol("seededBy");

/** @type {(network: Network, giveNotice: GiveNotice, change: {poll: Poll, pass: string, answers: number[][]}, options: Changing) => ReturnType<Network["makeChangeOfLast"]>} */
export async function makeChangeOfLast(network, giveNotice, { poll, pass, answers }, { code = "", notice: kept, onNotice, signal, onRetry }) {
  signal?.throwIfAborted();
  poll.checkChange(pass, { code });
  const salt = kept?.salt ?? toHex(crypto.getRandomValues(new Uint8Array(32)));
  const seed = { [seededBy]: `${salt} ${code.replaceAll("-", "").toUpperCase()}` };
  const make = async (/** @type {{code?: string, replaces?: string}} */ terms) => (await poll.makeBallot(pass, answers, { ...terms, ...seed })).seal();

  const waiting = new AbortController();
  const stop = () => waiting.abort(signal?.reason);
  signal?.addEventListener("abort", stop);
  /** @type {string[]} */
  let tickets = [];
  let withdraw = async () => {};
  try {
    const parent = replaceable(network, poll, poll.checkPass(pass).serial, { signal: waiting.signal, onRetry });
    const isSlow = await Promise.race([parent.then(() => false, () => false), pause(kept ? 0 : noticeAfterMs, waiting.signal).then(() => true)]);
    if (isSlow || kept) {
      const { stub, withdrawal } = noticeOf(fromBase64(await make({})), pass);
      const digest = toHex(sha256(stub));
      const onTickets = (/** @type {string[]} */ all) => {
        tickets = all;
        onNotice?.({ salt, digest, tickets });
      };
      onTickets(kept && kept.digest === digest ? kept.tickets : []);
      const given = giveNotice(stub, { signal: waiting.signal, tickets, onTickets });
      withdraw = async () => (await given)(withdrawal);
    }
    const replaces = await parent;
    if (!replaces) throw new Refusal(tickets.length > 0 ? "NotCounted" : "TooLate", `poll ${poll.id} ended before the change could be made`);
    return { ballot: await make({ code, replaces }), tickets };
  } catch (error) {
    stop();
    if (error instanceof Refusal && error.reason === "NotAllowed") await withdraw();
    throw error;
  } finally {
    stop();
    signal?.removeEventListener("abort", stop);
  }
}

/**
 * Returns a voter's last sealed ballot, or nothing if the poll's end has made that final.
 * @type {(network: Network, poll: Poll, serial: number, options: Retrying) => Promise<string | undefined>}
 */
async function replaceable(network, poll, serial, options) {
  for (;;) {
    try {
      const last = await network.findReceipt(poll.id, serial, options);
      if (!last) throw new Refusal("NotFound", `no ballot of voter ${serial} has been counted in poll ${poll.id}`);
      return last.isFinal && (last.turn ?? 0) < poll.changes ? undefined : await network.ballotOf(last, options);
    } catch (error) {
      // One gateway's word, while the others wait for the ledger, must not end a notice.
      if (!(error instanceof Refusal && (error.retryable || "isLoneWord" in error))) throw error;
    }
    await pause(lookAgainMs, options.signal);
  }
}
