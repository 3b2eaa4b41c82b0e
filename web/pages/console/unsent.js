// What has been typed into a page's forms, and not sent, outlasts a redraw, a change of tab and a reload.

/** @typedef {HTMLInputElement | HTMLSelectElement | HTMLTextAreaElement} Field */
/** @typedef {Record<string, [drawn: string | boolean, typed: string | boolean]>} Typed by each field's id */

const main = /** @type {HTMLElement} */ (document.querySelector("main"));

/** Names the poll or the page that is drawn, which the address may have left already. */
let drawnKey = "";

const fields = () => /** @type {Field[]} */ ([...main.querySelectorAll("form :is(input, select, textarea)[id]:not([type=password], [type=file], :disabled)")]);

/** @type {(field: Field) => field is HTMLInputElement} */
const isTick = (field) => field.type === "checkbox";

/** @param {Field} field */
const held = (field) => (isTick(field) ? field.checked : field.value);

/** @param {Field} field */
function asDrawn(field) {
  if (field instanceof HTMLSelectElement) return ([...field.options].find((option) => option.defaultSelected) ?? field.options[0])?.value;
  return isTick(field) ? field.defaultChecked : field.defaultValue;
}

/** @returns {Typed} */
const stored = () => JSON.parse(sessionStorage.getItem(drawnKey) ?? "{}");

function setAside() {
  const typed = stored();
  for (const field of fields()) {
    if (held(field) === asDrawn(field)) delete typed[field.id];
    else typed[field.id] = [asDrawn(field), held(field)];
  }
  sessionStorage.setItem(drawnKey, JSON.stringify(typed));
}

/** A field that is now drawn with another value has been saved meanwhile, and is left so. */
function putBack() {
  const typed = stored();
  for (const field of fields()) {
    const [drawn, value] = typed[field.id] ?? [];
    if (drawn !== asDrawn(field) || (field instanceof HTMLSelectElement && ![...field.options].some((option) => option.value === value))) continue;
    Object.assign(field, isTick(field) ? { checked: value } : { value });
    field.dispatchEvent(new Event("input"));
  }
}

/** @param {() => void} replacePage */
export function keepingUnsent(replacePage) {
  setAside();
  replacePage();
  drawnKey = `unsent ${location.hash.split("/").slice(1, 3).join("/")}`;
  putBack();
}

addEventListener("pagehide", setAside);
