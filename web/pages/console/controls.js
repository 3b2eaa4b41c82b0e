// Buttons, fields and dialogs, and how they report what came of them.

import { fill, h, notice, patch } from "../common/dom.js";
import { spendTap } from "../common/taps.js";
import { Problem } from "./api.js";
import { released } from "./presses.js";

export const zone = Intl.DateTimeFormat().resolvedOptions().timeZone.replaceAll("_", " ");

const goodNewsMs = 6000;

/** Shows a message in the open dialog, or at the foot of the window if there is none or atFoot is set. With no text, it clears that. */
export function say(tone, text, { atFoot = false } = {}) {
  const inDialog = atFoot ? null : document.querySelector("dialog[open] .outcome");
  const message = text && h("div", notice(tone, text), !inDialog && h("button", { onclick: () => message.remove() }, "Dismiss"));
  fill(inDialog ?? document.getElementById("outcome"), message);
  if (tone === "good") setTimeout(() => message.remove(), goodNewsMs);
  return message;
}

export function report(error, where) {
  if (!(error instanceof Problem)) console.error(error);
  return say("bad", error.message, where);
}

const busy = new WeakSet();

/** Runs work once at a time for a control. If it returns a string, that is shown as good news. */
export async function attempt(control, work) {
  if (busy.has(control)) return;
  busy.add(control);
  spendTap();
  control.setAttribute("aria-busy", "true");
  say();
  try {
    const news = await work();
    if (typeof news === "string") say("good", news);
    dispatchEvent(new Event("changed"));
  } catch (error) {
    report(error);
  }
  busy.delete(control);
  control.removeAttribute("aria-busy");
}

/** Kind is "", ".primary" or ".slight". Label may be [label, what a screen reader adds to it]. */
export function button(id, kind, label, work) {
  const [text, more] = [label].flat();
  return h(`button${kind}`, { id, type: "button", onclick: (event) => attempt(event.currentTarget, work) }, text, more && h("span.unseen", ` ${more}`));
}

/** A form whose one button does the work, as does the Enter key. */
export function form(id, label, work, ...contents) {
  const submit = h("button.primary", { id }, label);
  const onsubmit = (event) => {
    event.preventDefault();
    attempt(submit, work);
  };
  return h("form.stack", { onsubmit }, contents, h("div.actions", submit));
}

export function filePicker(id, kind, label, accept, work) {
  const onchange = async ({ target }) => {
    if (target.files[0]) await attempt(target.parentElement, () => work(target.files[0]));
    target.value = "";
  };
  return h(`label.button${kind}`, label, h("input.unseen", { id, type: "file", accept, onchange }));
}

export function field(label, control, hint) {
  if (hint) control.setAttribute("aria-describedby", `${control.id}-hint`);
  return h("div.field", h("label", { for: control.id }, label), control, hint && h("small", { id: `${control.id}-hint` }, hint));
}

const digitsOnly = "Write a whole number in digits alone, with no point, comma or space.";

// 2.000 is two in one country, and two thousand in the next.
function whole(input) {
  const isRead = /^\d*$/.test(input.value) && !input.validity.badInput;
  input.setCustomValidity(isRead ? "" : digitsOnly);
  return isRead && input.value !== "" ? Number(input.value) : undefined;
}

function wholes(input) {
  const isRead = /^(\d| |,(?!\d))*$/.test(input.value);
  input.setCustomValidity(isRead ? "" : digitsOnly);
  return isRead ? input.value.match(/\d+/g)?.map(Number) : undefined;
}

// A form is not sent with such a field. A draft has been saved without it, and must not look otherwise.
function emptyIfUnread({ target }) {
  if (target.form || !target.validity.customError) return;
  say("bad", `${target.value ? `“${target.value}”` : "That"} was not taken. ${digitsOnly}`);
  target.value = "";
  target.setCustomValidity("");
}

/** Returns the makers of fields that edit an object's keys. Their ids are the prefix and the key. */
export function editing(object, prefix, changed = () => {}) {
  const bind = (key, read, more) => ({
    id: `${prefix}-${key}`,
    oninput: ({ target }) => {
      object[key] = read(target);
      changed(key);
    },
    ...more,
  });
  const typed = ({ value }) => value;
  const lineByLine = ({ value }) => value.split("\n").map((line) => line.trim()).filter(Boolean);
  return {
    text: (key, label, hint, more) => field(label, h("input", bind(key, typed, { value: object[key], ...more })), hint),
    number: (key, label, hint, placeholder) => field(label, h("input", bind(key, whole, { type: "number", min: "0", value: object[key], placeholder, onchange: emptyIfUnread })), hint),
    numbers: (key, label, hint) => field(label, h("input", bind(key, wholes, { value: object[key]?.join(" "), onchange: emptyIfUnread })), hint),
    prose: (key, label, hint, rows = 2) => field(label, h("textarea", bind(key, typed, { rows }), object[key]), hint),
    lines: (key, label, hint) => field(label, h("textarea", bind(key, lineByLine, { rows: 4 }), object[key]?.map((line) => line.text ?? line).join("\n")), hint),
    tick: (key, label, hint) => h("label.tick",
      h("input", bind(key, ({ checked }) => checked, { type: "checkbox", checked: Boolean(object[key]) })), h("span", label, hint && h("small", ` ${hint}`))),
    /** Choices are [value, name]. */
    choice: (key, label, choices, hint, more = {}) => field(label,
      h("select", bind(key, ({ selectedIndex }) => choices[selectedIndex][0], more),
        choices.map(([value, name]) => h("option", { value: String(value) || true, selected: value === object[key] }, name))), hint),
  };
}

export function closeDialog() {
  const box = document.querySelector("dialog[open]");
  box?.close();
  box?.remove(); // its close event waits for a frame, and until then its ids would hide those of the next dialog
}

export function dialog(title, ...contents) {
  closeDialog();
  const box = h("dialog.card", { "aria-label": title, onclose: () => box.remove() }, h("div.stack",
    h("div.card-head", h("h2", title), h("button.slight", { id: "close", onclick: closeDialog }, "Back")), contents, h("div.outcome", { role: "status" })));
  document.body.append(box);
  box.showModal();
}

/** Asks before work that cannot be undone. */
export function confirm(title, text, label, work) {
  dialog(title, form("confirm", label, async () => {
    const news = await work();
    closeDialog();
    return news;
  }, typeof text === "string" ? h("p", text) : text));
}

export async function copy(text, what) {
  await navigator.clipboard.writeText(text).catch(() => {
    throw new Problem(`The browser would not copy it. Here it is: ${text}`);
  });
  return `${what} is copied.`;
}

const refreshMs = 1500;

const firstDraws = [];

/** Waits a moment for a new page's live elements, so that it does not jump as they fill. */
export function settled() {
  return Promise.race([Promise.all(firstDraws.splice(0)), new Promise((resolve) => setTimeout(resolve, refreshMs))]);
}

/** An element that is redrawn every so often and after each change, until its page is left or its dialog closed. It must hold no field. */
export function live(draw, everyMs = refreshMs) {
  const element = h("div.stack");
  let [asked, shown, pending, restUntil] = [0, 0, 0, 0];
  element.refresh = async () => {
    const mine = ++asked;
    const began = performance.now();
    pending++;
    const contents = await draw().catch((error) => {
      if (!(error instanceof Problem)) throw error;
      return notice("warn", error.message);
    });
    const took = performance.now() - began;
    await released();
    pending--;
    // Counting a large roll holds the store, which the mail needs too.
    restUntil = everyMs < refreshMs ? 0 : began + Math.min(8 * took, 10 * refreshMs);
    if (mine > shown) patch(element, contents);
    shown = Math.max(shown, mine);
  };
  const stop = () => {
    clearInterval(timer);
    removeEventListener("changed", element.refresh);
  };
  const timer = setInterval(() => {
    if (element.closest("dialog:not([open])")) stop();
    else if (!document.hidden && pending === 0 && performance.now() > restUntil) element.refresh();
  }, everyMs);
  addEventListener("changed", element.refresh);
  addEventListener("hashchange", stop, { once: true });
  firstDraws.push(element.refresh());
  return element;
}

/** A time as a datetime-local field holds it, which is in the organiser's zone. */
export function localInput(time) {
  const date = new Date(time);
  return new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
}

/** Undoes localInput, and refuses a time that the clocks skip or show twice. @param {string} typed */
export function readLocal(typed) {
  const date = new Date(typed);
  if (Number.isNaN(date.getTime())) return date;
  const shown = typed.replace("T", " ");
  if (!typed.includes(`T${date.toTimeString().slice(0, 5)}`)) throw new Problem(`There is no ${shown} in ${zone}, since the clocks go forward then. Choose another time.`);
  if ([30, 60, 120].some((minutes) => typed.startsWith(localInput(date.getTime() + minutes * 60_000)))) {
    throw new Problem(`${shown} comes twice in ${zone}, since the clocks go back then. Choose another time.`);
  }
  return date;
}

/** Is readLocal for a draft, which gets no time in place of one that is refused. @param {string} typed */
export function instantOf(typed) {
  try {
    say();
    return readLocal(typed).toJSON() ?? "";
  } catch (error) {
    report(error);
    return "";
  }
}

export function go(path) {
  location.hash = `#/${path}`;
}

/** Draws the present page afresh. */
export function reload() {
  dispatchEvent(new Event("hashchange"));
}
