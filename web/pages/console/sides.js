// The editor of a motion's own wording, side by side.

import { sides } from "../../module/count/sides.js";
import { fill, h, notice, quoted } from "../common/dom.js";
import { button, editing } from "./controls.js";

/** @typedef {string | {text: string}} Wording may have a description and a link too, if it was copied. */
/** @typedef {{options?: Wording[], [side: string]: unknown}} Motion */

/** @param {Wording} wording */
const asObject = (wording) => (typeof wording === "string" ? { text: wording } : wording);

/** @type {(motion: Motion, id: string, changed: () => void) => HTMLElement} */
export function sideFields(motion, id, changed) {
  const fields = h("div.stack");
  /** @param {string} side */
  const field = (side) => {
    const key = side.toLowerCase();
    const wording = (motion[key] = asObject(/** @type {Wording} */ (motion[key] ?? "")));
    return editing(wording, `${id}-${key}`, changed).text("text", `Wording of “${side}”`, undefined, { placeholder: side });
  };
  const take = (/** @type {Wording[]} */ listed) => {
    for (const [i, side] of sides.entries()) motion[side.toLowerCase()] = listed[i];
    delete motion.options;
    changed();
    draw();
  };
  // An earlier version's draft may have a list.
  const ask = (/** @type {Wording[]} */ listed) => [
    notice("warn", "Say which side each option is", sides.map((side, i) => [`${side}: “`, quoted(asObject(listed[i] ?? "").text), "”. "])),
    h("div.actions", button(`${id}-take-sides`, "", "That is right", () => take(listed)), button(`${id}-drop-sides`, "", "Word them again", () => take([]))),
  ];
  const draw = () => fill(fields, motion.options?.length ? ask(motion.options) : h("div.fields", sides.map(field)));
  draw();
  return fields;
}
