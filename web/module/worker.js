// The prover. In a browser it is a worker, which answers each message with one of
// its own, in order. In Node it is imported.

import { makeBallot } from "./prover/vote.js";

export { makeBallot };

if (globalThis.WorkerGlobalScope) {
  globalThis.onmessage = ({ data }) => {
    try {
      postMessage({ ballot: makeBallot(data) });
    } catch (error) {
      postMessage({ problem: String(error) });
    }
    data.seed.fill(0);
  };
}
