// Keeps a page fresh. Pages ask again rather than watch: a watch sends each
// job's whole record several times a second, and holds one of a browser's six
// connections to a site.

import { call, pause } from "../../module/net/gateways.js";
import { h, notice, patch } from "../common/dom.js";
import { duration } from "./format.js";

let ledgerAheadMs = 0;

/** How long a call may bring nothing before the page stops saying that it is live. */
const overdueMs = 3000;
let onOverdue;

export async function ask(method, request) {
  let timer;
  const wait = () => {
    clearTimeout(timer);
    timer = setTimeout(() => onOverdue?.(), overdueMs);
  };
  wait();
  return call(location.origin, method, request, { onBytes: wait }).finally(() => clearTimeout(timer));
}

/** Without its accounts. */
export async function genesis() {
  return JSON.parse((await ask("GetGenesis", { brief: true })).genesis);
}

/** How long a lying replica can hold a page at a stage that has passed. */
export const latestEveryMs = 30_000;

/** Returns a function that fetches a poll's record. The latest costs a call to every replica, so most reads name the stage that is shown. */
export function readerOf(id) {
  let shown;
  let askedLatest = -Infinity;
  return async () => {
    if (performance.now() - askedLatest < latestEveryMs) {
      const { job } = await ask("GetJob", { id, atLeast: shown.stage });
      if (Number(job.revision) >= Number(shown.revision)) return (shown = job);
    }
    shown = (await ask("GetJob", { id })).job;
    askedLatest = performance.now();
    return shown;
  };
}

/** Also sets the clock that deadlines are shown by, since this device's may be wrong. */
export async function status() {
  const answer = await ask("GetStatus");
  if (answer.timeMs) ledgerAheadMs = Number(answer.timeMs) - Date.now();
  return answer;
}

/** Fetches every page of a list. The cursor is the request's field that takes a page's "next". */
export async function listAll(method, request, field, cursor) {
  const items = [];
  let next;
  do {
    const page = await ask(method, { ...request, [cursor]: next });
    items.push(...(page[field] ?? []));
    next = page.next;
  } while (next);
  return items;
}

export function until(ms) {
  const left = Number(ms) - Date.now() - ledgerAheadMs;
  return left < 1000 ? "now" : `in ${duration(left)}`;
}

export function since(ms) {
  return `${duration(Math.max(1000, Date.now() + ledgerAheadMs - Number(ms)))} ago`;
}

function showConnection(tone, text) {
  patch(document.getElementById("connection"), h(`span.pill.${tone}`, text));
}

/** Runs refresh again and again while the tab is in view, until it returns false or is refused for good. */
export async function keepFresh(main, everyMs, refresh) {
  const trouble = h("div", { id: "trouble", role: "status" });
  main.before(trouble);
  const showTrouble = () => {
    patch(trouble, notice("warn", "The network is not answering", "What is shown may be out of date. This page keeps trying."));
    showConnection("bad", "Reconnecting");
  };
  for (;;) {
    while (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    try {
      onOverdue = showTrouble;
      const again = await refresh().finally(() => (onOverdue = undefined));
      showConnection("good", "Live");
      patch(trouble);
      if (again === false) return;
    } catch (error) {
      const isMissing = error.reason === "NotFound" || error.reason === "Malformed";
      if (isMissing) patch(trouble);
      if (isMissing) return showMissing(main, error);
      if (!error.reason) console.error(error);
      showTrouble();
    }
    await pause(everyMs);
  }
}

export function showMissing(main, error) {
  patch(main, h("div.heading", h("h1", "Nothing here"), h("p.muted", "This network has nothing at this address. Check that you have the whole of it, and that it is for this site."),
    h("p", h("a", { href: "/" }, "See all polls")), technically(error.message)));
}

/** Keeps the network's own words for whoever needs them. */
export function technically(message) {
  return h("details.muted.small", h("summary", "Technical details"), h("code", message));
}
