// Saves a draft as it is typed: one request at a time, and always the latest.

import { Problem } from "./api.js";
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

/** Like saved, but throws if a change could not be. It is for what would go on with the older draft. */
export async function allSaved() {
  await running;
  if (wanted) saveSoon(wanted);
  await running;
  if (wanted) throw new Problem("Your last change to a draft could not be saved. Make it again, or reload this page to do without it.");
}

addEventListener("beforeunload", (event) => (wanted || running) && event.preventDefault());
