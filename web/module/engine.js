// Runs the prover, off the page's thread where there is one.

import { Refusal } from "./refusal.js";

const script = new URL("worker.js", import.meta.url).href;
let scriptPolicy;

export class Engine {
  #worker;
  #waiting = [];

  /** Begins to fetch the prover. If that fails, the next ballot tries again. */
  start() {
    if (this.#worker || !globalThis.document) return;
    scriptPolicy ??= globalThis.trustedTypes?.createPolicy("quorumglass-worker", { createScriptURL: () => script });
    this.#worker = new Worker(scriptPolicy?.createScriptURL("") ?? script, { type: "module" });
    this.#worker.onmessage = ({ data: { ballot, problem } }) => {
      const { resolve, reject } = this.#waiting.shift();
      if (problem) reject(new Refusal("NoEngine", problem));
      else resolve(ballot);
    };
    this.#worker.onerror = (event) => this.stop(event.message ?? "the prover did not load");
  }

  async makeBallot(order) {
    if (!globalThis.document) return (await import(script)).makeBallot(order);
    this.start();
    return new Promise((resolve, reject) => {
      this.#worker.postMessage(order);
      this.#waiting.push({ resolve, reject });
    });
  }

  stop(why) {
    this.#worker?.terminate();
    this.#worker = undefined;
    this.#waiting.splice(0).forEach(({ reject }) => reject(new Refusal("NoEngine", why)));
  }
}
