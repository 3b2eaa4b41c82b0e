// Joining a network, the account, the mail server and backups.

import { facts, fill, h, notice, quoted } from "../common/dom.js";
import { duration, number } from "../explorer/format.js";
import { card, heading } from "../explorer/parts.js";
import { api, get, saveOver } from "./api.js";
import { backupButton, restoreButton } from "./backup.js";
import { callbackCard } from "./callback.js";
import { button, copy, editing, form, live, reload } from "./controls.js";
import { mailFields } from "./mail.js";

export function joinPage() {
  const asked = {};
  const found = h("div.stack", { "aria-live": "polite" });
  const lookUp = async () => {
    const { address } = asked;
    const network = await get("look-up", { address });
    const join = async () => {
      await api("POST", "join", { address, id: network.id });
      reload();
    };
    fill(found, card(["Found: ", quoted(network.name)], null,
      h("p", "Compare this fingerprint with the one that the network's keepers publish. Whoever chooses the network chooses who guards your votes."),
      h("pre", network.id),
      network.toy && notice("warn", "This network is for tests. Anyone can read its votes."),
      h("div.actions", button("join", ".primary", "It matches: join this network", join)),
    ));
  };
  return h("div.lone.stack",
    heading("Welcome", "Run a secret ballot from this computer. There are no trustees to gather, and no key to the votes that anybody could lose."),
    card("Join a network", null, form("look-up", "Look it up", lookUp,
      editing(asked, "network").text("address", "The network's address", "Whoever runs the network gives you this.", { placeholder: "https://vote.example.org", required: true }))),
    found,
    card("Moving from another computer?", null, h("div.actions", restoreButton())),
  );
}

/** Shows the balance as it changes. */
export function fundingCard({ account }) {
  return card("Fund your account", null,
    h("p", "Polls are paid for in the network's own coins, from your account. Send its number to whoever runs the network, or to anyone who has funds there. It is safe to share."),
    h("pre", { id: "account" }, account),
    h("div.actions", button("copy-account", "", "Copy the number", () => copy(account, "The number"))),
    h("details", h("summary", "What they need to do"), h("div.stack", h("pre", `quorumglass transfer ${account} 10000`))),
    live(async () => h("p", { id: "balance" }, h("span.figure", number(await get("balance"))), h("span.muted", " coins in your account"))),
  );
}

export async function settingsPage({ network }) {
  const mail = await get("mail");
  const saveMail = async () => {
    await saveOver(mail.versions, "mail", mail);
    return "The mail settings are saved.";
  };
  const moved = { id: network.id };
  const addAddress = async () => {
    await api("POST", "join", moved);
    return "The console now tries that address too.";
  };
  return [
    heading("Settings", "Your account, your mail server and your backups."),
    h("div.columns",
      h("div.stack", fundingCard(network), card("Mail", null, form("save-mail", "Save", saveMail, mailFields(mail)))),
      h("div.stack",
        card("Backup", null,
          h("p.small", "Make one after each launch. It holds your keys, voters and mail password, encrypted. Whoever has it and its passphrase can vote for anybody."),
          h("div.actions", backupButton(".primary"), restoreButton())),
        await callbackCard(),
        card("Team", null, h("p.small", "Deputies, a help desk and scrutineers can share this console."), h("div.actions", h("a.button", { href: "#/team" }, "Give roles"))),
        card("Network", null, facts(["Name", quoted(network.name)], ["Keeps ballots for", duration(network.retention_ms)]), h("pre", network.id),
          h("details", h("summary", "Has it moved?"), h("div.stack",
            form("add-address", "Add this address", addAddress, editing(moved, "moved").text("address", "Its new address", null, { required: true }))))),
      ),
    ),
  ];
}
