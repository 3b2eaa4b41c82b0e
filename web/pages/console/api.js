// Speaks to the console's own server.

import { h } from "../common/dom.js";
import { date } from "../explorer/format.js";
import { me } from "./rights.js";

/** An error whose message is written for the organiser. A server that keeps UTC gives its times so, and the pages give theirs in the reader's zone. */
export class Problem extends Error {
  constructor(message) {
    super(message.replace(/(\d{4}-\d\d-\d\d) (\d\d:\d\d:\d\d) UTC/g, (_, day, time) => date(Date.parse(`${day}T${time}Z`))));
  }
}

/** A shared console's answer to somebody who has not signed in. */
export class SignedOut extends Problem {}

/** Somebody else has changed the same thing. keepCopy, if set, saves this page's draft as a new one, and returns its id. */
export class Conflict extends Problem {}

const restart = "Start it again with “quorumglass console”, and open the address that it prints. What was saved is safe.";

/** Takes the token out of the address. Only this very site and port can read it from the storage. */
export function logIn() {
  const token = location.hash.match(/^#token=(\w+)$/)?.[1];
  if (!token) return;
  localStorage.setItem("token", token);
  history.replaceState(null, "", "#/");
}

/** Sends a file as it is, and anything else as JSON. */
export async function api(method, path, body, moreHeaders) {
  const headers = { ...moreHeaders, Authorization: `Bearer ${localStorage.getItem("token")}` };
  const response = await fetch(`/api/${path}`, { method, headers, body: body instanceof Blob ? body : JSON.stringify(body) }).catch(() => null);
  if (!response) throw new Problem(me.shared ? "The console cannot be reached. What was saved is safe." : `The console has stopped. ${restart}`);
  if (response.headers.has("WWW-Authenticate")) throw new SignedOut("You are signed out. Sign in again in another tab, and this one will go on.");
  if (response.status === 401) throw new Problem("You are not logged in. Open the address that the console printed at its last start.");
  const answer = await response.json().catch(() => ({ problem: `The console gave no answer. ${me.shared ? "What was saved is safe." : restart}` }));
  if (answer?.problem) throw new (response.status === 409 ? Conflict : Problem)(answer.problem);
  return answer;
}

export const get = (path, query) => api("GET", query ? `${path}?${new URLSearchParams(query)}` : path);

/** Saves a form, unless somebody has changed the same part since this page read it. Versions came with what was read, and are brought up to date. */
export async function saveOver(versions, path, value) {
  const name = path.split("/").pop();
  const version = await api("PUT", `${path}?version=${versions[name]}`, value).catch((error) => {
    if (error instanceof Conflict && name === "plan") error.keepCopy = () => copyWith(path, value);
    throw error;
  });
  versions[name] = version.replace(/^!/, "");
  if (version !== versions[name]) dispatchEvent(new Event("merged"));
}

async function copyWith(path, plan) {
  const id = await api("POST", path.replace(/plan$/, "copy"));
  await api("PUT", `polls/${id}/plan`, plan);
  return id;
}

/** An address that opens a file for the next few minutes. */
export const ticket = (file, query) => get("ticket", { file: query ? `${file}?${new URLSearchParams(query)}` : file });

export async function save(file, query) {
  h("a", { href: await ticket(file, query), download: true }).click();
}

export async function openTab(file, query) {
  window.open(await ticket(file, query), "_blank", "noopener");
}
