// Makes a change of whichever ballot is a voter's last. If that is slow to come, the change gets its tickets meanwhile.

import { toHex } from "./bytes.js";
import { sha256 } from "./crypto/chain.js";
import { noticeOf } from "./crypto/notice.js";
import { unseal } from "./net/delivery/provisional.js";
import { pause } from "./net/gateways.js";
import { Refusal } from "./refusal.js";

/** @import { Changing, Network, Poll, Receipt, Retrying } from "./quorumglass.js" */
/** @typedef {(stub: Uint8Array, options: import("./quorumglass.js").Casting) => Promise<(withdrawal: Uint8Array) => Promise<void>>} GiveNotice */
/** @typedef {(ledgerMs: number, ownMs: number, signal?: AbortSignal) => Promise<boolean>} IsLater */

/** How long a change waits for its parent before it asks for a ticket without it. */
const noticeAfterMs = 200;
const lookAgainMs = 1000;

/** An option of Poll.makeBallot, by which the same answers get the same ciphertext. It is a secret, and no caller's to choose. */
export const seededBy = Symbol("seededBy");

/** @type {(network: Network, ways: {giveNotice: GiveNotice, isLater: IsLater}, change: {poll: Poll, pass: string, answers: number[][]}, options: Changing) => ReturnType<Network["makeChangeOfLast"]>} */
export async function makeChangeOfLast(network, { giveNotice, isLater }, { poll, pass, answers }, { code = "", notice: kept, onNotice, beganMs, signal, onRetry }) {
  const calledMs = Date.now();
  signal?.throwIfAborted();
  try {
    poll.checkChange(pass, { code });
  } catch (error) {
    throw error instanceof Refusal && error.reason === "TooLate" ? endedFirst(poll, kept?.tickets ?? []) : error;
  }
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
    const makeNotice = async () => {
      const made = noticeOf(unseal(await make({})).ballot, pass);
      return { ...made, digest: toHex(sha256(made.stub)) };
    };
    const again = kept && (await makeNotice());
    const isSame = kept && kept.digest === again?.digest;
    const sinceMs = beganMs ?? (isSame ? kept.beganMs : undefined) ?? calledMs;
    /** Nobody chooses twice in an instant, and gateways cannot tell the time more closely. @param {Receipt} last */
    const isNewer = async (last) => Math.abs(Date.now() - sinceMs) >= noticeAfterMs && isLater(last.countedMs, sinceMs, waiting.signal);
    const parent = replaceable(network, poll, { serial: poll.checkPass(pass).serial, isNewer }, { signal: waiting.signal, onRetry, needsNoWarning: () => true });
    const isSlow = await Promise.race([parent.then(() => false, () => false), pause(kept ? 0 : noticeAfterMs, waiting.signal).then(() => true)]);
    if (isSlow || kept) {
      const { stub, withdrawal, digest } = again ?? (await makeNotice());
      const onTickets = (/** @type {string[]} */ all) => {
        tickets = all;
        onNotice?.({ salt, digest, tickets, beganMs: sinceMs });
      };
      onTickets(isSame ? kept.tickets : []);
      const given = giveNotice(stub, { signal: waiting.signal, tickets, onTickets });
      withdraw = async () => (await given)(withdrawal);
    }
    const replaces = await parent;
    if (!replaces) throw endedFirst(poll, tickets);
    return { ballot: await make({ code, replaces }), tickets };
  } catch (error) {
    stop();
    if (error instanceof Refusal && (error.reason === "NotAllowed" || "receipt" in error)) await withdraw();
    throw error;
  } finally {
    stop();
    signal?.removeEventListener("abort", stop);
  }
}

/** @type {(poll: Poll, tickets: string[]) => Refusal} */
const endedFirst = (poll, tickets) => new Refusal(tickets.length > 0 ? "NotCounted" : "TooLate", `poll ${poll.id} ended before the change could be made`);

/**
 * Returns a voter's last sealed ballot, or nothing if the poll's end has made that final.
 * @type {(network: Network, poll: Poll, voter: {serial: number, isNewer: (last: Receipt) => Promise<boolean>}, options: Retrying) => Promise<string | undefined>}
 */
async function replaceable(network, poll, { serial, isNewer }, options) {
  for (;;) {
    try {
      const last = await network.findReceipt(poll.id, serial, options);
      if (!last) throw new Refusal("NotFound", `no ballot of voter ${serial} has been counted in poll ${poll.id}`);
      if (await isNewer(last)) throw Object.assign(new Refusal("AlreadyVoted", "another ballot of this voter was counted after this change began, and it stands"), { receipt: last });
      return last.isFinal && (last.turn ?? 0) < poll.changes ? undefined : await network.ballotOf(last, options);
    } catch (error) {
      // One gateway's word, while the others wait for the ledger, must not end a notice.
      if (!(error instanceof Refusal && (error.retryable || "isLoneWord" in error))) throw error;
    }
    await pause(lookAgainMs, options.signal);
  }
}
