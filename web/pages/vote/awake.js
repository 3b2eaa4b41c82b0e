// A phone whose screen goes off stops its pages, and a voter who sleeps through their turn may not be counted.

/**
 * Keeps the screen on until some work ends, where the browser allows that.
 * @template T
 * @param {() => Promise<T>} work
 */
export async function whileAwake(work) {
  const done = new AbortController();
  /** @type {Promise<WakeLockSentinel | undefined> | undefined} */
  let lock;
  // A browser drops the lock whenever the page is hidden.
  const ask = () => {
    if (!document.hidden) lock = navigator.wakeLock?.request("screen").catch(() => undefined);
  };
  document.addEventListener("visibilitychange", ask, { signal: done.signal });
  ask();
  try {
    return await work();
  } finally {
    done.abort();
    lock?.then((held) => held?.release());
  }
}
