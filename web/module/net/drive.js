// Carries out what a policy decides: its attempts, its timer, and hanging up at the end.

/**
 * Calls step(now, driver) at first, after each event, and at the time that it returns.
 * The promise settles when that calls driver.resolve or driver.reject, or the signal aborts.
 *
 * driver.start(peer, attempt) hangs up on the peer's last attempt, and runs attempt(signal, report).
 * report(event) calls event(now) and takes a step, unless that attempt has been hung up on.
 * An attempt that throws ends everything.
 */
export async function drive(step, signal) {
  signal?.throwIfAborted();
  const attempts = new Map();
  const now = () => Math.round(performance.now());
  let timer, abort;
  try {
    return await new Promise((resolve, reject) => {
      let isOver = false;
      const ending = (settle) => (value) => {
        isOver = true;
        settle(value);
      };
      const driver = { start, resolve: ending(resolve), reject: ending(reject) };

      function takeStep() {
        if (isOver) return;
        clearTimeout(timer);
        const wake = step(now(), driver);
        if (wake < Infinity) timer = setTimeout(takeStep, wake - performance.now());
      }

      function start(peer, attempt) {
        const controller = new AbortController();
        attempts.get(peer)?.abort();
        attempts.set(peer, controller);
        const report = (event) => {
          if (controller.signal.aborted || isOver) return;
          event(now());
          takeStep();
        };
        attempt(controller.signal, report).catch(driver.reject);
      }

      abort = () => driver.reject(signal.reason);
      signal?.addEventListener("abort", abort);
      takeStep();
    });
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", abort);
    attempts.forEach((controller) => controller.abort());
  }
}
