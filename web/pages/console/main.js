// Each address after the # is a page: an async function that returns what goes in the main element.

import { fill, h, notice } from "../common/dom.js";
import { dropStrayTaps } from "../common/taps.js";
import { get, logIn, Problem, SignedOut } from "./api.js";
import { droppedNotice } from "./backup.js";
import { closeDialog, say, settled } from "./controls.js";
import { logPage } from "./log.js";
import { pollsPage } from "./polls.js";
import { pollPage } from "./poll.js";
import { released } from "./presses.js";
import { may, me } from "./rights.js";
import { roomPage } from "./room.js";
import { saved } from "./saving.js";
import { joinPage, settingsPage } from "./settings.js";
import { resumeAfterSignIn, signedInAs, signInPage, teamPage } from "./team.js";
import { keepingUnsent } from "./unsent.js";

const main = document.querySelector("main");
let latest = 0;

async function draw(section, ...rest) {
  await saved();
  const home = await get("home");
  await released();
  Object.assign(me, home.me);
  fill(document.getElementById("person"), signedInAs());
  document.querySelector("footer").hidden = me.shared;
  const link = (href, name, current) => h("a", { href, "aria-current": current && "page" }, name);
  fill(document.querySelector("nav"), home.network && [
    link("#/", "Polls", !["settings", "log", "team"].includes(section)),
    may("read") && [link("#/log", "Log", section === "log"), me.shared && link("#/team", "Team", section === "team")],
    may("own") && link("#/settings", "Settings", section === "settings"),
    home.demo && h("a", { href: home.demo.mailbox, target: "_blank" }, "Demo mailbox"),
  ]);
  fill(document.getElementById("connection"), home.network && (home.network.toy
    ? h("span.pill.warn", "Test network: votes are not secret")
    : h("span.pill.plain", home.network.name)));
  if (section === "team" && may("read")) return teamPage();
  if (!home.network) return may("own") ? joinPage() : h("div.lone.stack", h("h1", "Nothing here yet"), h("p", "An owner has yet to join this console to a network."));
  if (section === "log" && may("read")) return logPage();
  if (section === "room") return roomPage(...rest);
  if (section === "settings" && may("own")) return settingsPage(home);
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
    if (error instanceof SignedOut) {
      document.querySelectorAll("header nav, #person, #connection").forEach((part) => fill(part));
      document.querySelector("footer").hidden = true;
      return signInPage();
    }
    return h("div.lone.stack", h("h1", "The console"), notice("warn", error.message), h("p", h("a", { href: "#/" }, "Your polls")));
  });
  await settled();
  await released();
  if (mine !== latest) return;
  main.ariaBusy = null;
  keepingUnsent(() => fill(main, contents));
  const title = main.querySelector("h1");
  document.title = `${title.textContent} · Quorumglass console`;
  title.tabIndex = -1;
  title.focus();
}

dropStrayTaps();
resumeAfterSignIn();
addEventListener("merged", () => say("warn", "Somebody else has changed this too. Both your changes are saved. Reload the page to see theirs."));
addEventListener("hashchange", show);
show();
