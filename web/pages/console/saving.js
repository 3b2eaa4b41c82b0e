// Saves a draft as it is typed: one request at a time, and always the latest.

import { report } from "./controls.js";

const retryMs = 3000;
let wanted;
let running;

export function saveSoon(work) {
  wanted = work;
  running ??= drain();
}

async function drain() {
  while (wanted) {
    const work = wanted;
    wanted = undefined;
    try {
      await work();
    } catch (error) {
      report(error);
      // Unless a later change has taken its place, this one is tried again.
      const failed = (wanted ??= work);
      setTimeout(() => wanted === failed && saveSoon(failed), retryMs);
      break;
    }
  }
  running = undefined;
}

export async function saved() {
  await running;
}

addEventListener("beforeunload", (event) => (wanted || running) && event.preventDefault());
