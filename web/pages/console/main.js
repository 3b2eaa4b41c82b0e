// Each address after the # is a page: an async function that returns what goes in the main element.

import { fill, h, notice } from "../common/dom.js";
import { dropStrayTaps } from "../common/taps.js";
import { get, logIn, Problem } from "./api.js";
import { droppedNotice } from "./backup.js";
import { closeDialog, say, settled } from "./controls.js";
import { pollsPage } from "./polls.js";
import { pollPage } from "./poll.js";
import { roomPage } from "./room.js";
import { saved } from "./saving.js";
import { joinPage, settingsPage } from "./settings.js";

const main = document.querySelector("main");
let latest = 0;

async function draw(section, ...rest) {
  await saved();
  const home = await get("home");
  const link = (href, name, current) => h("a", { href, "aria-current": current && "page" }, name);
  fill(document.querySelector("nav"), home.network && [
    link("#/", "Polls", section !== "settings"),
    link("#/settings", "Settings", section === "settings"),
    home.demo && h("a", { href: home.demo.mailbox, target: "_blank" }, "Demo mailbox"),
  ]);
  fill(document.getElementById("connection"), home.network && (home.network.toy
    ? h("span.pill.warn", "Test network: votes are not secret")
    : h("span.pill.plain", home.network.name)));
  if (!home.network) return joinPage();
  if (section === "room") return roomPage(...rest);
  if (section === "settings") return settingsPage(home);
  return section === "poll" ? pollPage(home, ...rest) : [await pollsPage(home), droppedNotice()];
}

async function show() {
  logIn();
  closeDialog();
  say();
  const mine = ++latest;
  main.ariaBusy = "true";
  const contents = await draw(...location.hash.split("/").slice(1)).catch((error) => {
    if (!(error instanceof Problem)) throw error;
    return h("div.lone.stack", h("h1", "The console"), notice("warn", error.message), h("p", h("a", { href: "#/" }, "Your polls")));
  });
  await settled();
  if (mine !== latest) return;
  main.ariaBusy = null;
  fill(main, contents);
  const title = main.querySelector("h1");
  document.title = `${title.textContent} · Quorumglass console`;
  title.tabIndex = -1;
  title.focus();
}

dropStrayTaps();
addEventListener("hashchange", show);
show();
