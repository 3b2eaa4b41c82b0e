// Runs the prover, off the page's thread where there is one.

import { boundsOf } from "./crypto/question.js";
import { Refusal } from "./refusal.js";

const script = new URL("worker.js", import.meta.url).href;
let scriptPolicy;

const mostRehearsed = 256;
const standIns = [{ kind: "pick", options: 16, min: 0, max: 16 }, { kind: "ranking", options: 8, min: 0, max: 0, ties: true }];

/** Returns the jobs that warm the prover up. A voter who taps meanwhile waits for the one that has begun, so a wide ballot has small ones. */
export function rehearsalsFor(job) {
  if (job.questions.flatMap(boundsOf).length <= mostRehearsed) return [job];
  return [...standIns, ...standIns].map((question) => ({ ...job, questions: [question] }));
}

export class Engine {
  #worker;
  #waiting = [];

  get isBusy() {
    return this.#waiting.length > 0;
  }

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
