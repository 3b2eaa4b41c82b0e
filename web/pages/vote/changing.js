// What the page shows in a poll that lets votes be changed.

import { h, notice } from "../common/dom.js";
import { say } from "../common/say.js";
import { live, show } from "./frame.js";

/**
 * @typedef {object} Offer is how a ballot that has a receipt may yet be replaced.
 * @property {boolean} isFinal
 * @property {boolean} isOpen
 * @property {() => Promise<void>} [begin] only if this tab has the link
 * @property {string} [code] only if this device has it
 * @property {{code: string, titles: unknown}[]} [moreCodes] for contests that were cast with another
 * @property {() => void} forgetCode
 */

/** Runs a button's action once at a time. @type {(button: HTMLElement, action: () => Promise<unknown>) => Promise<void>} */
async function pressed(button, action) {
  if (button.ariaDisabled === "true") return;
  button.ariaDisabled = "true";
  await action();
  button.ariaDisabled = "false";
}

/** For a voter whose last ballot the network is slow to show. @param {{goOn?: () => void}} way */
export function unseenOffer({ goOn }) {
  return goOn && notice("plain", say("change.unseen"), say("change.unseen.text"), h("p", h("button", { id: "go-on", type: "button", onclick: () => goOn() }, say("change.unseen.go"))));
}

/** @param {Offer} offer */
export function changeCard({ isFinal, isOpen, begin, code, moreCodes = [], forgetCode }) {
  if (isFinal || !isOpen) return h("p.muted.small", { id: "standing" }, say(isFinal ? "change.final" : "change.unless"));
  const button = h("button.wide", { id: "change-vote", onclick: () => begin && pressed(button, begin) }, say("change.begin"));
  return h("section.card.stack.tight",
    h("p.small", { id: "standing" }, say("change.unless"), " ", say("change.checkLater")),
    begin ? button : h("p.muted.small", say("change.needsLink")),
    live(unseenOffer),
    begin && code && [
      h("h2", say("change.code")),
      h("code.command.change-code", { id: "code" }, code),
      moreCodes.map((other) => [h("h3", other.titles), h("code.command.change-code", other.code)]),
      h("p.muted.small", say("change.code.text")),
    ],
    code && h("button.wide", { id: "forget-code", onclick: () => confirm(say("change.forget.sure")) && forgetCode() }, say("change.forget")),
  );
}

/** Is above the questions while a change is being made. @param {() => void} keep */
export function changingNotice(keep) {
  return notice("plain", say("change.under"), say("change.under.text"), h("p", h("button", { id: "keep", onclick: keep }, say("change.keep"))));
}

/**
 * @param {(code: string) => Promise<void>} attempt shows another screen, unless the code is wrong
 * @param {() => void} keep
 * @param {() => HTMLElement} [above] says which contests it is for
 */
export function askForCode(attempt, keep, above) {
  show("code", () => {
    const attributes = { id: "given-code", dir: "ltr", required: true, autocomplete: "off", autocapitalize: "characters", spellcheck: "false", "aria-describedby": "wrong-code" };
    const field = /** @type {HTMLInputElement} */ (h("input", attributes));
    const [problem, button] = [h("div", { id: "wrong-code", role: "alert" }), h("button.primary", { id: "use-code" }, say("change.begin"))];
    /** @param {Event} event */
    const onsubmit = (event) => {
      event.preventDefault();
      pressed(button, async () => {
        problem.replaceChildren();
        await attempt(field.value.replace(/\s/g, "").toUpperCase());
        problem.replaceChildren(notice("warn", say("change.wrong"), say("change.wrong.text")));
      });
    };
    return [
      { above: above?.(), heading: say("change.ask"), lead: say("change.ask.text") },
      h("form.card.stack", { onsubmit }, h("label.field", say("change.code"), field), problem, button, live(unseenOffer)),
      h("button.wide", { id: "keep", onclick: keep }, say("change.keep")),
    ];
  });
}
