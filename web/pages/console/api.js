// Speaks to the console's own server, which is on this computer.

import { h } from "../common/dom.js";

/** An error whose message is written for the organiser. */
export class Problem extends Error {}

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
  if (!response) throw new Problem(`The console has stopped. ${restart}`);
  if (response.status === 401) throw new Problem("You are not logged in. Open the address that the console printed at its last start.");
  const answer = await response.json().catch(() => ({ problem: `The console gave no answer. ${restart}` }));
  if (answer?.problem) throw new Problem(answer.problem);
  return answer;
}

export const get = (path, query) => api("GET", query ? `${path}?${new URLSearchParams(query)}` : path);

/** Saves a form, unless another tab has since this one read it. Versions came with what was read, and are brought up to date. */
export async function saveOver(versions, path, value) {
  const name = path.split("/").pop();
  versions[name] = await api("PUT", `${path}?version=${versions[name]}`, value);
}

/** An address that opens a file for the next few minutes. */
export const ticket = (file, query) => get("ticket", { file: query ? `${file}?${new URLSearchParams(query)}` : file });

export async function save(file, query) {
  h("a", { href: await ticket(file, query), download: true }).click();
}

export async function openTab(file, query) {
  window.open(await ticket(file, query), "_blank", "noopener");
}
