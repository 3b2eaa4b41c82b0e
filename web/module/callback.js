// The signed call that tells an organiser's server of a poll's end. internal/net/callback makes the same.

import { fromBase64, toBase64 } from "./bytes.js";
import { hmac } from "./crypto/registrar.js";
import { pause, within } from "./net/gateways.js";

/** @typedef {{ network: string, poll: number, outcome: string, shut_out?: boolean }} Ending */

const patienceMs = 15_000;
/** Bounds what a receiver can ask for with Retry-After. */
const longestWaitMs = 24 * 3600_000;
const gone = 410;

/** A receiver's answer other than 2xx. */
class Declined extends Error {
  /**
   * @param {string} host
   * @param {Response} response
   */
  constructor(host, { status, headers }) {
    super(`${host} answered the callback with status ${status}${status === gone ? ", which asks for no more calls" : ""}`);
    this.status = status;
    const asked = headers.get("retry-after") ?? "";
    const ms = /^\d+$/.test(asked) ? 1000 * Number(asked) : Date.parse(asked) - Date.now();
    this.retryAfterMs = Math.min(ms || 0, longestWaitMs);
  }
}

export class Receiver {
  #url;
  #key;

  /** @param {{ url: string, secret: string }} receiver */
  constructor({ url, secret }) {
    this.#url = new URL(url);
    const { protocol, hostname, username, password } = this.#url;
    const isLocal = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname);
    if (protocol !== "https:" && !(protocol === "http:" && isLocal)) throw new TypeError("a callback's url must begin with https://");
    if (username || password) throw new TypeError("fetch takes no url with a user name or password");
    this.#key = fromBase64(secret.replace(/^whsec_/, ""));
    if (this.#key.length < 24 || this.#key.length > 64) throw new TypeError("a callback's secret must be 24 to 64 random bytes, in base64");
  }

  /**
   * Calls until the call is taken, or the receiver asks for no more.
   * @param {Ending} ending
   * @param {{ signal?: AbortSignal, onRetry?: (error: unknown) => void }} [options]
   */
  async tell(ending, { signal, onRetry } = {}) {
    for (let tries = 1; ; tries++) {
      let waitMs = 1000 * 2 ** Math.min(tries, 8);
      try {
        return await within(patienceMs, signal, (/** @type {AbortSignal} */ limited) => this.#try(ending, limited));
      } catch (error) {
        signal?.throwIfAborted();
        if (error instanceof Declined) {
          if (error.status === gone) throw error;
          waitMs = Math.max(waitMs, error.retryAfterMs);
        }
        onRetry?.(error);
      }
      await pause(waitMs, signal);
    }
  }

  /**
   * @param {Ending} ending
   * @param {AbortSignal} signal
   */
  async #try(ending, signal) {
    const id = `${ending.network.slice(0, 16)}-${ending.poll}-${ending.outcome}`;
    const timestamp = String(Math.floor(Date.now() / 1000));
    const body = JSON.stringify({ data: ending, type: "poll.ended" });
    const signature = `v1,${toBase64(hmac(this.#key, `${id}.${timestamp}.${body}`))}`;
    const headers = { "content-type": "application/json", "webhook-id": id, "webhook-timestamp": timestamp, "webhook-signature": signature };
    const response = await fetch(this.#url.href, { method: "POST", headers, body, redirect: "manual", signal });
    await response.body?.cancel();
    if (!response.ok) throw new Declined(this.#url.host, response);
  }
}
