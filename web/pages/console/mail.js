// The mail settings, which two pages show.

import { fill, h } from "../common/dom.js";
import { api, get, saveOver } from "./api.js";
import { button, editing, live } from "./controls.js";
import { me } from "./rights.js";

/** @typedef {{ user?: string, oauth?: { provider?: string, client_id?: string }, versions: Record<string, string> }} Mail */

const providers = [[undefined, "A password"], ["microsoft", "Microsoft 365 (OAuth)"], ["google", "Google (OAuth)"], ["other", "Another provider's OAuth"]];
const secret = { type: "password", autocomplete: "off" };
const keptIfEmpty = "Leave it empty to keep the saved one, unless you change the server, the user name or the client.";

/**
 * Returns the fields of the mail settings, which edit the object.
 * @param {Mail} mail
 */
export function mailFields(mail) {
  const edit = editing(mail, "mail");
  const login = h("div.stack", loginFields(mail));
  return [
    edit.text("from", "Sender", null, { placeholder: "Our Club <polls@example.org>", required: true }),
    h("div.fields",
      edit.text("host", "Mail server (SMTP)", "Your mail provider's help pages name it.", { placeholder: "smtp.example.org", required: true }),
      edit.number("port", "Port", "Usually 587, or 465."),
      edit.text("hello", "Name to greet it with", "If empty: the sender's domain."),
    ),
    edit.tick("implicit_tls", "TLS from the first byte", "Only if your provider says so of another port than 465 or 2465."),
    h("div.fields",
      edit.number("per_minute", "Messages a minute", "Keep within your provider's limit."),
      edit.number("per_day", "Messages a day", "If empty: Google's or Microsoft's limit at their servers, and otherwise none."),
    ),
    h("div.fields",
      edit.text("user", "User name", null, { autocomplete: "off" }),
      editing(mail.oauth, "oauth", () => fill(login, loginFields(mail))).choice("provider", "Log in with", providers),
    ),
    login,
  ];
}

/** @param {Mail} mail */
function loginFields(mail) {
  const { provider, client_id } = (mail.oauth ??= {});
  if (!provider) return editing(mail, "mail").text("password", "Password", mail.user && keptIfEmpty, secret);
  const edit = editing(mail.oauth, "oauth");
  const signIn = async () => {
    await saveOver(mail.versions, "mail", mail);
    window.open(await api("POST", "mail/authorise"), "_blank", "noopener");
  };
  return [
    h("div.fields",
      edit.text("client_id", "Client ID", "That of a desktop application which you have registered with your provider.", { required: true }),
      provider === "microsoft" ? edit.text("tenant", "Directory (tenant) ID") : edit.text("client_secret", "Client secret", client_id && keptIfEmpty, secret),
    ),
    provider === "other" && h("div.fields", edit.text("auth_url", "Address for signing in"), edit.text("token_url", "Address for tokens"), edit.text("scope", "Scopes")),
    me.shared && h("p.small", "This sign-in works only in a browser on the console's own computer. It is needed once."),
    h("div.actions", button("authorise", "", "Sign in to your provider", signIn)),
    live(async () => h("p.small", { id: "authorised" }, (await get("mail")).authorised ? "You are signed in." : "You have not signed in yet.")),
  ];
}
