// What surrounds every screen: the choice of language, and the footer. A screen is a function
// that returns its contents, so that it can be drawn again in another language.

import { digits, fill, h, notice, quoted } from "../common/dom.js";
import { languages, preferredLanguage, say, speak } from "../common/say.js";
import { chosenLanguage, rememberLanguage } from "./storage.js";

const main = document.querySelector("main");

let network;
let present;
let isWaitingForWords = false;

/** Without a network, the page is a preview. */
export function startFrame(connected) {
  network = connected;
  const chosen = chosenLanguage();
  changeLanguage(Object.hasOwn(languages, chosen) ? chosen : preferredLanguage());
}

async function changeLanguage(code) {
  isWaitingForWords = true;
  await speak(code);
  isWaitingForWords = false;
  drawFrame();
  draw();
}

function drawFrame() {
  const { lang } = document.documentElement;
  const onchange = async ({ target }) => {
    rememberLanguage(target.value);
    await changeLanguage(target.value);
    document.querySelector("#language select").focus();
  };
  const choices = Object.entries(languages).map(([code, name]) => h("option", { value: code, lang: code, selected: code === lang }, name));
  fill(document.getElementById("language"), h("select", { "aria-label": say("frame.language"), onchange }, choices));
  fill(document.querySelector("footer"),
    network?.profile === "toy" && notice("warn", say("frame.toy"), say("frame.toy.text")),
    lang !== "en" && h("p", say("frame.unchecked")),
    network && h("details", h("summary", say("frame.network"), ": ", quoted(network.name)), digits(network.id)),
  );
}

/** Replaces the screen with screen(), which is [{above, heading, lead}, ...contents]. */
export function show(name, screen) {
  if (name === "unreachable" && present?.name === name) return;
  present = { name, screen };
  if (!isWaitingForWords) draw();
}

/** Takes keyboard and screen reader to the new heading. */
function draw() {
  if (!present) return;
  const [{ above, heading, lead }, ...contents] = present.screen();
  const h1 = h("h1", { tabindex: "-1" }, heading);
  fill(main, h("div.stack.tight", above, h1, lead && h("p.lead", lead)), contents);
  main.dataset.screen = present.name;
  document.title = `${h1.textContent} · Quorumglass`;
  scrollTo(0, 0);
  h1.focus({ preventScroll: true });
}
