// Signing in and out of a shared console, and its roles.

import { h, quoted } from "../common/dom.js";
import { card, heading, table } from "../explorer/parts.js";
import { api, get } from "./api.js";
import { button, closeDialog, confirm, dialog, editing, form, live, reload } from "./controls.js";
import { may, me } from "./rights.js";

/** @typedef {{name: string, role: string}} Person */

const roles = [
  ["scrutineer", "Scrutineer", "Reads the roll, the turnout, results and the log. Changes nothing, and sees no link."],
  ["help desk", "Help desk", "Sends a member's link again, to the address on the roll, and checks members in. Sees the roll, who has voted, and drafts. Sees no link."],
  ["deputy", "Deputy", "Writes, launches and runs polls. Can see, save and replace links, which the log records."],
  ["owner", "Owner", "Does everything. Only an owner gives roles, chooses the mail server, and saves backups."],
];
const choices = roles.map(([role, name]) => [role, name]);

/** @param {string} role */
export const roleName = (role) => roles.find(([value]) => value === role)?.[1] ?? role;

export function signInPage() {
  const onclick = () => sessionStorage.setItem("sought", location.hash);
  return h("div.lone.stack",
    heading("Sign in", "This console is for those who run or watch over the vote. To vote, open the link that you were sent."),
    h("div.actions", h("a.button.primary", { id: "sign-in", href: "/sign-in?anew", onclick }, "Sign in")));
}

/** Goes back to the page that was asked for before the sign-in. */
export function resumeAfterSignIn() {
  const sought = sessionStorage.getItem("sought");
  sessionStorage.removeItem("sought");
  if (sought && !location.hash) history.replaceState(null, "", sought);
}

export function signedInAs() {
  const signOut = () => api("POST", "sign-out").then(reload);
  return me.shared && h("span.signed-in", { id: "me" }, quoted(me.name), h("span.pill.plain", roleName(me.role)), button("sign-out", ".slight", "Sign out", signOut));
}

/** @param {Person} person */
function roleDialog({ name, role }) {
  const asked = { name, role };
  /** @param {Person} to */
  const give = (to) => api("PUT", "team", to).then(closeDialog).then(() => (name === me.name ? reload() : undefined));
  const remove = () => confirm(`Take ${name} off the team?`, "They are signed out at once. Links or backups that they have saved stay with them.", "Take them off", () => give({ name, role: "" }));
  dialog(`The role of ${name}`,
    form("confirm", "Change it", () => give(asked), editing(asked, "change").choice("role", "Role", choices, "")),
    h("div.actions", button("take-off", "", "Take them off the team…", remove)));
}

function newcomerForm() {
  const asked = { name: "", role: "scrutineer" };
  const edit = editing(asked, "team");
  const add = async () => {
    await api("PUT", "team", asked);
    const news = `${asked.name} can now sign in${me.shared ? ` at ${location.origin}` : ", once the console is shared"}. No mail is sent to them.`;
    asked.name = element.querySelector("input").value = "";
    asked.role = element.querySelector("select").value = "scrutineer"; // or it would be kept as unsent, and offered for the next
    return news;
  };
  const element = form("give-role", "Give them that role", add, h("div.fields",
    edit.text("name", "Their address", "As your sign-in provider has it.", { required: true, autocomplete: "off" }), edit.choice("role", "Role", choices, "")));
  return element;
}

export function teamPage() {
  const list = live(async () => table("The team", [
    ["Who", (/** @type {Person} */ { name, role }) => h("div.who", h("strong", quoted(name)), h("span", roleName(role)))],
    [h("span.unseen", "Change"), (/** @type {Person} */ person) => may("own") && button(`role-${person.name}`, ".slight", ["Change…", person.name], () => roleDialog(person)), ".end"],
  ], await get("team", undefined), "Nobody has a role yet."));
  return [
    heading("Team", me.shared ? "Only these people can sign in." : "These people can sign in once the console is started with --share."),
    h("div.columns",
      h("div.stack", h("section.card", { id: "team" }, list), may("own") && card("Add somebody", null, newcomerForm())),
      card("The roles", null, roles.toReversed().map(([, name, text]) => h("p.small", h("strong", `${name}. `), text)))),
  ];
}
