// Compares a ledger time with one of this device's, as Go's Client.IsLater does.

import { Refusal } from "../refusal.js";
import { within } from "./gateways.js";

/** How long the gateways have to say that this device's clock is off. */
const clockWaitMs = 8000;

/**
 * Whether a ledger time is the later. This device's clock must do, unless all the gateways that answer rule its verdict out.
 * @type {(read: import("./delivery/delivery.js").Read, ledgerMs: number, ownMs: number, signal?: AbortSignal) => Promise<boolean>}
 */
export async function isLater(read, ledgerMs, ownMs, signal) {
  const verdict = (/** @type {number} */ aheadMs) => ledgerMs > ownMs + aheadMs;
  let isRuledOut = false;
  /** @param {import("./delivery/delivery.js").Call} call */
  const bearOut = async (call) => {
    const askedMs = Date.now();
    const timeMs = Number(BigInt((await call("GetStatus", {})).timeMs));
    if ([askedMs, Date.now()].some((thenMs) => verdict(timeMs - thenMs) === verdict(0))) return true;
    isRuledOut = true;
    throw new Refusal("NotFound", "its time is not this device's"); // so a second gateway is asked
  };
  const isBorneOut = await within(clockWaitMs, signal, (/** @type {AbortSignal} */ signal) => read(bearOut, { signal })).catch(() => false);
  signal?.throwIfAborted();
  return verdict(0) === (isBorneOut || !isRuledOut);
}
