// Getting each voter their link, and reminding them.

import { h, notice } from "../common/dom.js";
import { count, date, duration, number } from "../explorer/format.js";
import { bar, card } from "../explorer/parts.js";
import { api, get, openTab, Problem, save, saveOver } from "./api.js";
import { backupButton } from "./backup.js";
import { button, closeDialog, confirm, dialog, editing, form, live, localInput, zone } from "./controls.js";
import { mailFields } from "./mail.js";
import { may } from "./rights.js";
import { untranslatedNotice, wordingDialog } from "./wording.js";

export async function invitationsTab({ home, poll, path, latest }) {
  const mail = await get("mail");
  const test = { to: home.demo && "you@example.org" };
  const sendTest = async () => {
    if (may("own")) await saveOver(mail.versions, "mail", mail);
    else if (!(await get("mail")).host) throw new Problem("An owner must first give the mail server's details, under Settings.");
    await api("POST", `${path}/test`, test.to);
    return `The test message was sent. Check that it arrived${home.demo ? " in the demo mailbox" : ""}, and then send the invitations.`;
  };
  const sending = async () => sendingState(await latest(), await get("mail"), path);
  return h("div.columns",
    h("div.stack",
      card("1. Send yourself a test", button("wording", ".slight", "Edit the messages", () => wordingDialog(poll, path)),
        form("send-test", "Send a test message", sendTest,
          may("own") && h("details", { open: !mail.host || (!mail.tested && !home.demo) }, h("summary", "Mail server"), h("div.stack", mailFields(mail))),
          editing(test, "test").text("to", "Your own address", "The test's link cannot vote. It opens the poll's public page.", { type: "email", required: true }))),
      card("2. Send the invitations", null, live(sending)),
      !poll.is_roll && card("3. Remind those who have not voted", null, live(async () => reminders(await latest(), await get("mail"), path, test))),
    ),
    h("div.stack",
      may("own") && card("Backup", null,
        h("p.small", "Only this computer can make this poll's links. Keep a backup somewhere safe: whoever has it and its passphrase can vote for anybody."),
        h("div.actions", backupButton(""))),
      card("Letters", null,
        h("p.small", "A page for each voter, with a QR code. Thousands take a minute to open."),
        h("div.actions",
          poll.messages["no-address"] > 0 && button("letters", "", `Print for ${number(poll.messages["no-address"])} without an address`, () => openTab(`${poll.id}/voters/letters`, { selection: "no-address" })),
          button("all-letters", "", "Print for everyone", () => openTab(`${poll.id}/voters/letters`, { selection: "all" })))),
      card("Mail merge", null,
        h("p.small", "To send with a tool of your own, save every voter's link. Whoever has the file can vote for them, so delete it afterwards. The log and the report count them. Turn off link tracking."),
        h("div.actions", button("merge", "", "Save the links as CSV", () => save(`${poll.id}/voters/links`, { selection: "all" })))),
    ),
  );
}

/** Ends a sentence that says that mail is waiting, with the reason if it is held. */
export function whyWaiting({ paused, mail_trouble, mail_delay }, mail) {
  if (paused) return ", because sending is paused.";
  if (!mail.tested) return " until a test message has gone through.";
  return mail_trouble || mail_delay ? ", because mail is held up." : " to be sent.";
}

function sendingState({ id, inviting, paused, voters, messages, progress, sending_ms, mail_warning }, mail, path) {
  const { failed = 0, "no-address": unaddressed = 0 } = messages;
  const { invited: sent, inviting: waiting, not_needed: dropped, to_invite: uninvited } = progress;
  const addressed = voters - unaddressed;
  const takes = `about ${duration(Math.max(1000, sending_ms))}`;
  const tooSlow = mail_warning && notice("warn", "At this rate the poll closes before everyone has a link.", mail_warning);
  const invite = () => api("POST", `${path}/invite`);
  const resume = paused && button("resume", ".primary", "Go on sending", () => api("PUT", `${path}/paused`, false));
  const pause = !paused && messages.waiting > 0 && button("pause", "", "Pause", () => api("PUT", `${path}/paused`, true));
  if (!inviting) {
    const ask = async () => confirm("Send the invitations?",
      [await untranslatedNotice(path, "invitation"), h("p", `They come from ${mail.from}. You can pause, but not take back what has gone.`)], "Send them", invite);
    return [
      h("p", `${count(uninvited, "voter has", "voters have")} an address and no vote yet. At ${number(mail.per_minute)} a minute, sending takes ${takes}. If the console is stopped, it goes on at its next start.`),
      tooSlow,
      h("div.actions", resume, pause, button("invite", mail.tested ? ".primary" : "", `Send ${count(uninvited, "invitation")}`, mail.tested ? ask : invite)),
    ];
  }
  const held = paused || !mail.tested;
  return [
    h("div.stack.tight",
      h("p", { id: "sent" }, h("span.figure", number(sent)), h("span.muted", ` of ${number(addressed)} sent`, waiting > 0 && `, ${number(waiting)} waiting`, waiting > 0 && !held && ` (${takes})`,
        dropped > 0 && `, ${number(dropped)} not needed`)),
      bar(sent + dropped, addressed, ".tall")),
    tooSlow,
    waiting > 0 && !mail.tested && notice("warn", "Sending waits until a test message has gone through."),
    failed > 0 && notice("warn", `${count(failed, "message was", "messages were")} refused.`, h("a", { href: `#/poll/${id}/voters/failed` }, "The list of voters"), " says why, and lets you correct an address."),
    h("p.muted.small", "“Sent” means that your mail server took the message. If it bounces later, the notice goes to the sender's inbox."),
    h("div.actions",
      resume, pause,
      failed > 0 && button("retry", "", "Try the refused ones again", invite)),
  ];
}

function reminders(poll, mail, path, test) {
  const { inviting, reminders, to_vote, closes_ms, progress: { reminding } } = poll;
  if (!inviting && !mail.tested) return h("p.muted", "Send a test message first.");
  const set = (due_ms) => api("POST", `${path}/reminders`, { due_ms });
  const uninvited = !inviting && (!poll.roll || poll.is_election) && notice("warn", "No invitation has gone from here", "Unless voters had their links in another way, this would be the first that they hear of the poll. Send the invitations first.");
  const asked = [uninvited, h("p", `${count(to_vote, "voter has", "voters have")} not voted${poll.roll ? ", or not finished" : ""}. Each who has an address gets their link.`)];
  const now = async () => confirm("Send a reminder now?", [await untranslatedNotice(path, "reminder"), asked], uninvited ? "Send it all the same" : "Send the reminder", () => set());
  const sendTest = () => api("POST", `${path}/reminder`, test.to).then(closeDialog).then(() => `A test of the reminder was sent to ${test.to}.`);
  const preview = () => dialog("Test the reminder", form("send-test-reminder", "Send it to me", sendTest, editing(test, "preview").text("to", "Your own address", "", { type: "email", required: true })));
  const later = async () => {
    const when = { at: localInput((Date.now() + closes_ms) / 2) };
    dialog("Remind them later", form("set-reminder", "Set the reminder", () => set(new Date(when.at).getTime()).then(closeDialog), uninvited, await untranslatedNotice(path, "reminder"),
      editing(when, "reminder").text("at", "Date and time", `In your time zone, ${zone}. If the console is not running then, the reminder goes at its next start.`, { type: "datetime-local", required: true })));
  };
  const row = ({ due_ms, queued_ms, done, missed, messages }) => h("div.actions.spread-out",
    h("span", date(queued_ms ?? due_ms), h("span.muted", " · ", missed ? "the poll closed first" : done ? `queued for ${count(messages, "voter")}` : "to come")),
    !done && button(null, ".slight", ["Call off", date(due_ms)], () => api("DELETE", `${path}/reminders`, { due_ms })));
  return [
    h("div.actions", button("remind", "", "Remind them now", now), button("remind-later", "", "At a set time…", later), button("test-reminder", ".slight", "Send yourself a test…", preview)),
    reminders?.length > 0 && h("div.stack.tight", { id: "reminders" }, reminders.map(row),
      reminding > 0 && h("p.small", `${count(reminding, "reminder is", "reminders are")} waiting${whyWaiting(poll, mail)}`)),
  ];
}
