// Choosing a candidate's picture, or a logo. The console makes it small, and the plan keeps it.

import { fill, h } from "../common/dom.js";
import { api } from "./api.js";
import { button, filePicker } from "./controls.js";

/** @type {(owner: Record<string, any>, key: "picture" | "logo", id: string, changed: () => void) => HTMLElement} */
export function pictureField(owner, key, id, changed) {
  const element = h("div.actions.picture");
  /** @param {string} [url] */
  const set = (url) => {
    owner[key] = url;
    changed();
    draw();
    document.getElementById(id)?.focus();
  };
  const choose = async (/** @type {File} */ file) => set(await api("POST", "picture", file));
  const draw = () => fill(element,
    owner[key] && h("img", { src: owner[key], alt: `The ${key}` }),
    filePicker(id, "", owner[key] ? `Choose another ${key}…` : `Add a ${key}…`, "image/png,image/jpeg,image/webp,image/gif", choose),
    owner[key] && button(`${id}-remove`, ".slight", `Remove the ${key}`, () => set()));
  draw();
  return element;
}
