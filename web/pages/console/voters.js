// A launched poll's voters: who has voted, what became of their mail, and mending a link.

import { h, quoted } from "../common/dom.js";
import { count, date, number, weighed } from "../explorer/format.js";
import { card, pager, searchBox, table } from "../explorer/parts.js";
import { api, get, openTab, Problem, save } from "./api.js";
import { button, closeDialog, copy, dialog, editing, form, live } from "./controls.js";
import { endingOf } from "./ending.js";
import { groupFields } from "./groups.js";
import { whyWaiting } from "./invitations.js";
import { may } from "./rights.js";
import { membership } from "./standing.js";
import { updateButton } from "./update.js";

const selections = { all: "Everyone", "not-voted": "Not voted", voted: "Voted", failed: "Mail refused", "no-address": "No address", "new-link": "Awaiting a new link" };
const states = { waiting: ["busy", "waiting"], sent: ["good", "sent"], failed: ["bad", "refused"], dropped: ["plain", "not sent"] };

function delivery({ email, message, revoked, left, proxy }, { roll, is_roll, is_election, part_of }) {
  if (left) return h("span.muted", "No longer a member");
  if (proxy) return h("span.muted", "Has given a proxy");
  if (revoked) return h("span.muted", "Another copy of this console replaced their link");
  if (part_of) return h("span.muted", "Mail goes out from the election");
  if (!message && email && roll && !is_roll && !is_election) return h("span.muted", "No reminder. Links go out from the roll");
  if (!message) return h("span.muted", email ? "Nothing sent" : "No address");
  const [tone, word] = states[message.state];
  const when = message.state === "sent" && date(message.time_ms);
  return h("div", h(`span.mark.${tone}`, `${message.kind === "reminder" ? "Reminder" : "Invitation"} ${word}`), h("p.muted.small", quoted(message.detail ?? (when || ""))));
}

/** @type {(voter: {name?: string, email?: string, member_no?: string}) => string} */
export const labelOf = ({ name, email, member_no }) => (member_no ? `${name || email || "Member"} (${member_no})` : name || email);

/** @type {(voter: {name?: string, email?: string, member_no?: string}) => HTMLElement} */
export const whoCell = ({ name, email, member_no }) =>
  h("div.who", h("strong", quoted(name || email || member_no)), h("span", quoted([(name || email) && member_no, name && email].filter(Boolean).join(" · "))));

function voteOf({ voted, unfinished, holds, on_paper, revoked, unread }) {
  if (unfinished) return h("span.pill.warn", holds ? "More to cast" : "Voted in part");
  return voted || on_paper ? h("span.pill.good", voted ? "Voted" : "On paper") : h("span.pill.plain", revoked || unread ? "Not known" : "Not voted");
}

/** A link that serves only one poll can be replaced only until it has voted. */
const isSpent = ({ voted }, { roll }) => voted && !roll;

export function votersTab({ poll, path, latest, detail }) {
  const view = { selection: detail ?? "all", search: "", page: 0 };
  const open = poll.stage === "open" && !poll.part_of;
  const change = (to) => () => {
    Object.assign(view, to);
    list.refresh();
  };
  const list = live(async () => {
    const { total, page, first, voters } = await get(`${path}/voters`, view);
    const last = first + voters.length;
    const mend = (voter) => (!voter.voted || voter.unfinished || poll.plan.changes > 0 || poll.is_election) && !voter.revoked && !voter.left && (may("run")
      ? button(`voter-${voter.id}`, ".slight", [poll.is_roll || poll.is_election ? "Link or membership…" : isSpent(voter, poll) ? "Resend…" : "Resend or replace…", labelOf(voter)], () => voterDialog(voter, poll, path, latest))
      : may("help") && voter.email && !voter.proxy && button(`resend-${voter.id}`, ".slight", ["Send the link again", labelOf(voter)], () => sendAgain(voter, path, latest)));
    return [
      h("div.filters", { role: "group", "aria-label": "Which voters" }, Object.entries(selections).filter(([selection]) => (poll.is_roll ? !selection.endsWith("voted") : selection !== "new-link")).map(([selection, name]) =>
        h("button", { id: `only-${selection}`, onclick: change({ selection, page: 0 }), "aria-pressed": String(selection === view.selection) }, name))),
      h("div.folds", table("Voters", [
        ["Voter", whoCell, ".voter-column"],
        poll.groups && ["Group", ({ group }) => quoted(group ?? ""), ".wide.group-column"],
        poll.weighted && ["Weight", ({ weight }) => weighed(weight, poll.weight_decimals), ".wide"],
        !poll.is_roll && ["Vote", voteOf],
        ["Latest message", (voter) => delivery(voter, poll)],
        open && [h("span.unseen", "Their link"), mend, ".end"],
      ].filter(Boolean), voters, "Nobody.")),
      pager(`${number(first + 1)}–${number(last)} of ${number(total)}`, page > 0 && change({ page: page - 1 }), last < total && change({ page: page + 1 })),
    ];
  });
  return card(poll.is_roll ? "Members" : "Voters",
    h("div.actions",
      searchBox(poll.groups ? "Find a name or group" : "Find a voter", view, list.refresh),
      may("read") && button("save-list", "", "Save this list", () => save(`${poll.id}/voters/list`, view)),
      may("run") && open && (poll.is_roll || poll.is_election) && updateButton(poll, `polls/${poll.roll}`),
      may("run") && open && button("add-voter", ".primary", poll.roll ? "Add a member" : "Add a voter", async () => addDialog(await latest(), path))),
    list,
  );
}

/** Says how a voter gets a new link. */
async function next(path, email) {
  const poll = await get(path);
  const senders = poll.roll && !poll.is_roll ? [poll, await get(`polls/${poll.roll}`)] : [poll];
  const sender = senders.find((one) => one.inviting) ?? senders.find((one) => one.is_roll && one.messages?.waiting);
  return sender && email ? `Their invitation is waiting${whyWaiting(sender, await get("mail"))}` : "Find them in the list to hand over their link.";
}

function untoldDialog(untold, path) {
  const [first] = untold;
  const asked = { number: first.number, email: "" };
  const tell = async () => {
    await api("POST", `${path}/untold`, asked);
    closeDialog();
    return "That is noted. Open “Add a voter” again to go on.";
  };
  dialog("Where did the new link go?", form("add", "Note it", tell,
    h("p.small", `The network has ${count(untold.length, "replaced link")} that this console does not know of, as after a restore or an upgrade. ` +
      "So that nobody gets two links, restore a later backup, or say here where each new link went. Then you can add voters."),
    h("p", first.holder ? ["The old link was that of ", quoted(first.holder), "."] : `The old link, number ${first.number}, had itself been given out since the backup.`),
    editing(asked, "new").text("email", "The new link was sent to", "Leave it empty if the address stayed the same, or if no new link was made."),
  ));
}

function addDialog(poll, path) {
  if (poll.untold) return untoldDialog(poll.untold, path);
  const voter = { weight: 1 };
  const edit = editing(voter, "new");
  const add = async () => {
    await api("POST", `${path}/voters`, voter);
    closeDialog();
    return `${labelOf(voter)} is added. ${await next(path, voter.email)}`;
  };
  const recall = async () => {
    await api("POST", `${path}/recall`, voter);
    closeDialog();
    return `${labelOf(voter)} is noted, and keeps the link that they have.`;
  };
  const unlisted = poll.unlisted_voters;
  dialog(unlisted ? "Who was added before?" : "Add a voter", form("add", unlisted ? "They have a link" : "Add", unlisted ? recall : add,
    unlisted && h("p.small", `The network has ${count(unlisted, "voter")} whom this console does not know of, as after a restore. ` +
      "So that nobody gets two links, restore a later backup, or name each of them here, at the address that they have now. Then you can add others."),
    poll.numbered && edit.text("member_no", "Member number", "", { required: true }),
    edit.text("name", "Name"),
    edit.text("email", "Email address", !unlisted && "Leave it empty to send a letter."),
    !unlisted && h("details", h("summary", { id: "new-profile" }, "Language and postal address"), h("div.stack",
      edit.text("language", "Language", "A code, such as en or fr."), edit.prose("postal", "Postal address"))),
    groupFields(poll, voter, "new-group"),
    poll.weight_decimals
      ? edit.text("weight", "Weight", "With a point before any decimals.", { inputmode: "decimal", required: true, pattern: `(0|[1-9]\\d*)(\\.\\d{1,${poll.weight_decimals}})?` })
      : poll.weighted && edit.number("weight", "Weight"),
    poll.weighted && !unlisted && !poll.plan.votes_may_show && edit.tick("votes_may_show", "Their vote may show.", "Needed if the weights are unequal."),
    !unlisted && edit.tick("different_people", "This is a different person.", "Needed only if the console asks whether they have had a link."),
  ));
}

async function sendAgain(voter, path, latest) {
  await api("POST", `${path}/resend`, { voter: voter.id });
  closeDialog();
  return `A message with the same link is waiting${whyWaiting(await latest(), await get("mail"))}`;
}

async function voterDialog(voter, poll, path, latest) {
  const { id } = poll;
  const asked = { voter: voter.id, email: voter.email ?? "" };
  const [ending, consent] = [await endingOf(poll), { no_address: false }];
  const resend = async () => {
    if (asked.email.trim() !== voter.email) throw new Problem("The same link goes only to the same address. To use the one that you have typed, replace the link.");
    return sendAgain(voter, path, latest);
  };
  const replace = async () => {
    if (voter.email && !asked.email.trim() && !consent.no_address) throw new Problem(`With no address, ${voter.email} is erased, and they get no more mail. Type an address, or tick the box.`);
    await api("POST", `${path}/replace`, asked);
    closeDialog();
    return `The old link ${ending.outcome}. ${await next(path, asked.email)}`;
  };
  dialog(`The link of ${labelOf(voter)}`,
    voter.holds && h("p.small", "It has the proxies of ", quoted(voter.holds.map(labelOf).join(", ")), " too."),
    voter.proxy ? h("p.small", "They have given a proxy, so only its holder has a link. You can withdraw it under Proxies.") : h("h3", "Have they mislaid it?"),
    !voter.proxy && h("div.actions",
      voter.email && button("resend", "", "Send it again", resend),
      button("copy-link", "", "Copy it", async () => copy(await get(`${path}/link`, { voter: voter.id }), "Their link")),
      button("letter", "", "Print a letter", () => openTab(`${id}/voters/letters`, { selection: "all", voter: voter.id }))),
    h("hr"),
    h("h3", "Is the address wrong, or could someone else have it?"),
    isSpent(voter, poll) ? h("p.small", "This link has voted, so it cannot be replaced.") : form("replace", "Replace the link", replace,
      ending.warning,
      h("p.small", "The public record shows that a link was replaced, but not whose."),
      editing(asked, "replace").text("email", "Send the new link to"),
      voter.email && editing(consent, "replace").tick("no_address", "They no longer have an address.", "Needed only if you leave it empty.")),
    (poll.is_roll || poll.is_election) && membership(voter, labelOf(voter), poll, path, () => next(path, voter.email)),
  );
}
