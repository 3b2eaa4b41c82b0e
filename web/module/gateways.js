// The JSON API, with retries across gateways. Nothing here checks an answer.

import { Refusal } from "./refusal.js";

// A ballot may wait in line, and its upload may be slow.
const attemptTimeoutMs = 45_000;
const firstPauseMs = 250;
const longestPauseMs = 8_000;

const gatewayMethods = new Set(["GetBallots", "GetGenesis"]);

/** Calls one method of one gateway, once. "cast" takes and gives bytes, in base 64. */
export async function call(gateway, method, request = {}, signal = undefined) {
  const service = gatewayMethods.has(method) ? "GatewayService" : "LedgerService";
  const attempt = new AbortController();
  const abort = () => attempt.abort();
  const timer = setTimeout(abort, attemptTimeoutMs);
  signal?.addEventListener("abort", abort);
  try {
    const options = { method: "POST", credentials: "omit", signal: attempt.signal };
    const response = await (method === "cast"
      ? fetch(`${gateway}/cast`, { ...options, body: Uint8Array.from(atob(request), (c) => c.charCodeAt(0)) })
      : fetch(`${gateway}/quorumglass.v1.${service}/${method}`, {
          ...options,
          headers: { "Content-Type": "application/json" },
          body: JSON.stringify(request),
        }));
    if (!response.ok) throw refusalIn(await response.json());
    if (method !== "cast") return await response.json();
    return btoa(String.fromCharCode(...new Uint8Array(await response.arrayBuffer())));
  } catch (error) {
    // Whatever has no name, such as a proxy's error page, may pass.
    throw error instanceof Refusal ? error : new Refusal("Unavailable", `no answer from ${gateway}: ${error.message}`);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", abort);
  }
}

// The gateway's own errors begin with their reason; its protocol layer's have only a code.
const reasonOfCode = { invalid_argument: "Malformed", resource_exhausted: "TooLarge" };

function refusalIn(body) {
  const message = String(body.message ?? body.code);
  const named = body.details?.length > 0 && /^(\w+): /.exec(message);
  return new Refusal(named ? named[1] : (reasonOfCode[body.code] ?? "Unavailable"), message);
}

/**
 * Runs ask(call) against one gateway after another until it has an answer.
 * A gateway that is caught in a lie is not asked again. A refusal cannot be
 * proved, so the others get one chance each to do better.
 */
export async function askAny(gateways, ask, { signal, onRetry, home = 0 } = {}) {
  let candidates = gateways.map((_, i) => gateways[(home + i) % gateways.length]);
  for (let pauseMs = firstPauseMs; ; pauseMs = Math.min(2 * pauseMs, longestPauseMs)) {
    const failures = [];
    for (const gateway of candidates) {
      try {
        signal?.throwIfAborted();
        return await ask((method, request) => call(gateway, method, request, signal));
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        signal?.throwIfAborted();
        failures.push(error);
      }
    }
    const refusal = failures.find((error) => !error.retryable && error.reason !== "FalseAnswer");
    candidates = candidates.filter((_, i) => failures[i].retryable);
    if (refusal || candidates.length === 0) throw refusal ?? failures[0];
    onRetry?.(failures.find((error) => error.retryable));
    // The random part keeps a crowd of voters from coming back all at once.
    await pause(pauseMs * (0.5 + Math.random() / 2), signal);
  }
}

/** Waits, but no longer than until the signal aborts or a browser is back online. */
export function pause(ms, signal) {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      globalThis.removeEventListener?.("online", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
    globalThis.addEventListener?.("online", wake);
  });
}
