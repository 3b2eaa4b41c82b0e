/** Runs work in simulated time, with gateways that send {status, body} at so many bytes a second. One with no body never ends. */
export async function timed(t, serve, work) {
  let now = 0;
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    const { status, body, rate } = serve(url);
    let left = body && new TextEncoder().encode(JSON.stringify(body));
    const pull = async (stream) => {
      await new Promise((resolve) => setTimeout(resolve, 1000));
      signal.throwIfAborted();
      stream.enqueue(left?.subarray(0, rate) ?? new Uint8Array(rate));
      left = left?.subarray(rate);
      if (left?.length === 0) stream.close();
    };
    return new Response(new ReadableStream({ pull }), { status });
  });
  let outcome;
  work().then((value) => (outcome = { value }), (error) => (outcome = { error }));
  for (; !outcome; now += 1000) {
    await new Promise(setImmediate);
    t.mock.timers.tick(1000);
  }
  return { ...outcome, minutes: now / 60_000 };
}
