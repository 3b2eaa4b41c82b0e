// The main thread's end of worker.js. The methods are in web/internal/engine.

import { Refusal } from "./refusal.js";

const script = new URL("worker.js", import.meta.url);
let scriptPolicy;

async function spawn(onMessage, onError) {
  if (script.protocol === "file:") {
    const { Worker } = await import("node:worker_threads");
    return new Worker(script, { execArgv: [] }).on("message", onMessage).on("error", onError);
  }
  scriptPolicy ??= globalThis.trustedTypes?.createPolicy("quorumglass-worker", { createScriptURL: () => script.href });
  const worker = new Worker(scriptPolicy?.createScriptURL("") ?? script, { type: "module" });
  worker.onmessage = (event) => onMessage(event.data);
  worker.onerror = onError;
  return worker;
}

export class Engine {
  #worker;
  #waiting = [];
  #stopped;

  static async start() {
    const engine = new Engine();
    engine.#worker = await spawn(
      (reply) => engine.#answer(reply),
      (error) => engine.stop(error.message ?? "the worker did not load"),
    );
    return engine;
  }

  call(method, argument) {
    if (this.#stopped) return Promise.reject(this.#stopped);
    return new Promise((resolve, reject) => {
      this.#worker.postMessage([method, argument]);
      this.#waiting.push({ resolve, reject });
      this.#worker.ref?.();
    });
  }

  #answer({ value, reason, detail }) {
    const caller = this.#waiting.shift();
    // An idle worker must not keep Node from exiting.
    if (this.#waiting.length === 0) this.#worker.unref?.();
    if (reason) caller?.reject(new Refusal(reason, detail));
    else caller?.resolve(value);
  }

  stop(why) {
    this.#stopped = new Refusal("NoEngine", why);
    this.#waiting.splice(0).forEach((caller) => caller.reject(this.#stopped));
    this.#worker.terminate();
  }
}
