// The time, for a device whose own clock may be wrong. It decides only what is shown: the network decides what is in time.

import { votePath } from "./site.js";

/** A reply's date is cut to whole seconds. */
const roughMs = 1000;

let aheadMs = 0;
/** @type {Promise<void> | undefined} */
let checking;

export const now = () => Date.now() + aheadMs;

/** Sets it by the page's own site, once. That costs a request, so it is left until an opening time matters. */
export function checkClock() {
  checking ??= compare().catch(() => void (checking = undefined));
  return checking;
}

async function compare() {
  const askedMs = Date.now();
  const { headers } = await fetch(votePath, { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(15_000) });
  const saidMs = Date.parse(headers.get("Date") ?? "");
  if (saidMs > Date.now() + roughMs || saidMs < askedMs - 2 * roughMs) aheadMs = saidMs - Date.now();
}
