// Says what keeps a draft from being launched, while it is being written.

import { h, notice, patch } from "../common/dom.js";
import { get } from "./api.js";

/**
 * Returns an element whose refresh is for after each change. A large roll makes the check slow, so only one runs at a time.
 * @param {string} path the poll's
 */
export function fitNotice(path) {
  const element = h("div", { id: "fit", role: "status" });
  element.style.display = "flow-root"; // so that its height covers the notice's margins
  let [isChecking, isStale] = [false, false];
  element.refresh = async () => {
    isStale = true;
    if (isChecking) return;
    isChecking = true;
    while (isStale) {
      isStale = false;
      const fault = await get(`${path}/fit`).then(() => null, (error) => notice("warn", "Not ready yet", error.message));
      element.style.minHeight = `${element.offsetHeight}px`; // a page that shrinks at its end moves its buttons from under the pointer
      patch(element, fault);
    }
    isChecking = false;
  };
  element.refresh();
  return element;
}
