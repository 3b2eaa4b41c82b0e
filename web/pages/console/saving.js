// Saves a draft as it is typed: one request at a time, and always the latest.

import { h } from "../common/dom.js";
import { Conflict, Problem } from "./api.js";
import { button, go, report } from "./controls.js";

const retryMs = 3000;
/** Each draft's latest change, and those that could not be saved. One draft's trouble holds up no other. */
const [wanted, failed] = [new Map(), new Map()];
/** The message that shows each draft's last failure, and the drafts that have been deleted. */
const [complaints, deleted] = [new Map(), new Set()];
let running;

const shownDraft = () => location.hash.split("/")[2];

export function saveSoon(work, draft = shownDraft()) {
  wanted.set(draft, work);
  failed.delete(draft);
  running ??= drain();
}

async function drain() {
  for (const [draft, work] of wanted) {
    wanted.delete(draft);
    try {
      await work();
      complaints.get(draft)?.remove();
    } catch (error) {
      if (deleted.has(draft)) continue;
      if (!shownDraft() || draft === shownDraft()) complaints.set(draft, complain(error, draft));
      // Unless a later change has taken its place, this one is tried again.
      if (!wanted.has(draft)) failed.set(draft, work);
      if (error instanceof Conflict) continue; // which waits for the person
      setTimeout(() => failed.get(draft) === work && saveSoon(work, draft), retryMs);
    }
  }
  running = undefined;
}

function complain(error, draft) {
  const message = report(error, { atFoot: true }); // no dialog edits a draft
  const keep = async () => {
    const copy = await error.keepCopy();
    failed.delete(draft);
    go(`poll/${copy}`);
  };
  if (error.keepCopy) message.querySelector(".notice > div").append(h("p", button("keep-copy", "", "Keep mine as a new draft", keep)));
  return message;
}

/** Gives up the changes of a draft that has been deleted. */
export function forgetDraft(draft) {
  deleted.add(draft);
  failed.delete(draft);
  complaints.get(draft)?.remove();
}

export async function saved() {
  await running;
}

/** Like saved, but throws if a change to the draft that is shown could not be. It is for what would go on with the older draft. */
export async function allSaved() {
  const draft = shownDraft();
  await running;
  if (failed.has(draft)) saveSoon(failed.get(draft), draft);
  await running;
  if (failed.has(draft)) throw new Problem("Your last change to a draft could not be saved. Make it again, or reload this page to do without it.");
}

addEventListener("beforeunload", (event) => (failed.size > 0 || running) && event.preventDefault());
