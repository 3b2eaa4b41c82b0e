// Over HTTP/1.1 a browser makes six calls to a site at once, and the rest wait in line. While the ledger is out, look-ups and
// held ballots could fill that line for as long as the poll stays open. So the line is kept here, where they can give way.

const atOnce = 6;
/** How long a call may wait for the ledger before it gives way, besides its round trips. */
const patienceMs = 500;

/** Browsers speak HTTP/2 only over TLS, and a proxy may not. @param {string} gateway */
function hasFewConnections(gateway) {
  const [loaded] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  return gateway.startsWith("http:") || (gateway === location.origin && Boolean(loaded?.nextHopProtocol?.startsWith("http/1")));
}

/**
 * @typedef {object} Place is one call's.
 * @property {Promise<void>} [turn] is set if the call must wait for it.
 * @property {AbortSignal} signal aborts with the caller's, and when the call must give way.
 * @property {(roundTrip?: number) => void} awaitsLedger says that from now on it does, and that its caller would try again.
 * @property {() => void} leave may be called again.
 *
 * @typedef {{isUrgent: boolean, begin?(): void, hangUp(): void, mayGiveWay?: boolean}} Call
 */

class Line {
  /** The oldest first. @type {Set<Call>} */
  #underWay = new Set();
  /** @type {Set<Call>} */
  #waiting = new Set();

  /** @type {(isUrgent: boolean, outer?: AbortSignal) => Place} */
  enter(isUrgent, outer) {
    const attempt = new AbortController();
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let timer;
    const leave = () => {
      clearTimeout(timer);
      outer?.removeEventListener("abort", call.hangUp);
      this.#underWay.delete(call);
      this.#waiting.delete(call);
      this.#moveOn();
    };
    const awaitsLedger = (roundTrip = 0) => {
      timer = setTimeout(() => {
        call.mayGiveWay = true;
        this.#moveOn();
      }, patienceMs + 2 * roundTrip);
    };
    const hangUp = () => {
      attempt.abort();
      call.begin?.(); // one that was waiting then fails at once
      leave();
    };
    /** @type {Call} */
    const call = { isUrgent, hangUp };
    outer?.addEventListener("abort", hangUp);
    this.#waiting.add(call);
    if (outer?.aborted) hangUp();
    else this.#moveOn();
    /** @type {Promise<void> | undefined} */
    const turn = this.#waiting.has(call) ? new Promise((resolve) => (call.begin = resolve)) : undefined;
    return { turn, signal: attempt.signal, awaitsLedger, leave };
  }

  #moveOn() {
    const next = [...this.#waiting].sort((a, b) => Number(b.isUrgent) - Number(a.isUrgent));
    for (const call of next.splice(0, atOnce - this.#underWay.size)) {
      this.#waiting.delete(call);
      this.#underWay.add(call);
      call.begin?.();
    }
    // As that one leaves, the line moves on again.
    if (next[0]?.isUrgent) [...this.#underWay].find(({ mayGiveWay }) => mayGiveWay)?.hangUp();
  }
}

/** One page's, to all its gateways. */
export class Connections {
  /** @type {Map<string, Line>} */
  #lines = new Map();
  #areKept = false;

  /** For a page that will vote. Any other leaves its calls to the browser. */
  keep() {
    this.#areKept = Boolean(globalThis.document);
  }

  /**
   * Returns nothing if the line is left to the browser. A call is urgent if a voter can get no ticket without it.
   * @type {(gateway: string, isUrgent: boolean, signal?: AbortSignal) => Place | undefined}
   */
  enter(gateway, isUrgent, signal) {
    if (!this.#areKept || !hasFewConnections(gateway)) return undefined;
    const line = this.#lines.get(gateway) ?? new Line();
    this.#lines.set(gateway, line);
    return line.enter(isUrgent, signal);
  }
}
