// What all the pages of one poll have: its heading, its warnings and its tabs.

import { h, notice } from "../common/dom.js";
import { count, date, duration } from "../explorer/format.js";
import { api, get, ticket } from "./api.js";
import { attendanceTab } from "./attendance.js";
import { contestsTab } from "./contests.js";
import { button, confirm, dialog, editing, form, go, live, reload } from "./controls.js";
import { contestWarnings, electionResultTab, electionTurnoutTab, membersTab } from "./election.js";
import { importTab } from "./import.js";
import { invitationsTab } from "./invitations.js";
import { launchTab } from "./launch.js";
import { logTab } from "./log.js";
import { meetingTab } from "./meeting.js";
import { newLinksNotice } from "./newlinks.js";
import { paperTab } from "./paper.js";
import { nounOf, stagePill, titleOf } from "./polls.js";
import { proxiesTab } from "./proxies.js";
import { resultTab } from "./result.js";
import { may } from "./rights.js";
import { readMeeting } from "./room.js";
import { allSaved, forgetDraft } from "./saving.js";
import { aboutRollTab } from "./standing.js";
import { moveButtons } from "./times.js";
import { turnoutTab } from "./turnout.js";
import { votersTab } from "./voters.js";
import { writeTab } from "./write.js";

const turnout = ["turnout", "Turnout", turnoutTab];
const voters = ["voters", "Voters", votersTab];

// Each tab is [address, name, function], and the first is the default.
const tabsByStage = {
  draft: [["write", "1. Questions", writeTab], ["import", "2. Voters", importTab], ["launch", "3. Launch", launchTab]],
  launching: [],
  opening: [],
  open: [["invitations", "Invitations and reminders", invitationsTab], turnout, voters],
  counting: [turnout, voters],
  complete: [["result", "Result", resultTab], turnout, voters],
  failed: [turnout, voters],
};

const rollTabs = {
  draft: [["write", "1. Name", aboutRollTab], ["import", "2. Members", importTab], ["launch", "3. Make the roll", launchTab]],
  open: [["invitations", "Links", invitationsTab], ["meeting", "Meeting", meetingTab], ["attendance", "Attendance", attendanceTab], ["proxies", "Proxies", proxiesTab], ["voters", "Members", votersTab]],
};

const ofElection = { turnout: electionTurnoutTab, result: electionResultTab };

function tabsOf({ stage, is_roll, roll, is_election, part_of, plan }, { polls }) {
  if (is_roll) return rollTabs[stage] ?? [];
  if (is_election && stage === "draft") {
    const members = polls.some((other) => other.id === roll && other.stage === "draft") ? [["import", "Members", membersTab]] : [];
    return [...members, ["write", "Contests", contestsTab], ["launch", "Launch", launchTab]].map(([address, name, tab], i) => [address, `${i + 1}. ${name}`, tab]);
  }
  const paper = plan.paper && stage === "complete" ? [["paper", "Paper", paperTab]] : [];
  if (is_election) return tabsByStage[stage].map(([address, name, tab]) => [address, name, ofElection[address] ?? tab]).toSpliced(1, 0, ...paper);
  if (part_of) return tabsByStage[stage].filter(([address]) => address !== "invitations");
  return roll && stage === "draft" ? [["write", "1. Questions", writeTab], ["launch", "2. Launch", launchTab]] : tabsByStage[stage];
}

/** The right that a tab needs, by its address. Any other is for those who run polls. */
const tabRights = { turnout: "look", voters: "look", meeting: "look", proxies: "look", attendance: "look", result: "read", paper: "read", log: "read" };
const mayOpen = ([address]) => may(tabRights[address] ?? "run");

const waits = {
  launching: ["Launching", "Waiting for the network to answer. It is safe to close this page: the poll will be launched and paid for only once."],
  opening: ["Opening the poll", "The network is making its key, which usually takes a few seconds."],
  counting: ["Voting has closed", "The votes are being counted."],
};

export async function pollPage(home, id, wanted, detail) {
  const path = `polls/${id}`;
  const poll = await get(path);
  const all = tabsOf(poll, home);
  const tabs = [...all, ...(poll.stage !== "draft" && all.length > 0 ? [["log", "Log", logTab]] : [])].filter(mayOpen);
  // Whatever has the page drawn again, a result that has come since the last drawing is shown.
  const shown = document.querySelector(".top[data-stage]")?.dataset;
  if (poll.stage === "complete" && shown?.poll === id && shown.stage !== "complete" && location.hash.startsWith(`#/poll/${id}/`)) {
    wanted = "result";
    history.replaceState(null, "", `#/poll/${id}`);
  }
  const hasLinks = poll.inviting || (!poll.is_election && home.polls.some((other) => !other.is_roll && other.roll && other.roll === poll.roll));
  const current = tabs.find(([address]) => address === wanted) ?? tabs[may("run") && poll.stage === "open" && hasLinks && !poll.part_of ? 1 : 0];

  // The tabs share one request for the poll's latest state.
  let asking;
  const latest = () => (asking ??= get(path).finally(() => (asking = undefined)));
  const state = live(async () => {
    const now = current?.[0] === "meeting" ? (await readMeeting(id)).roll : await latest(); // a chair does not wait while the mail is counted
    if (now.stage !== poll.stage && state.isConnected) reload();
    return [stateOf(now), now.is_election && (await contestWarnings(now))];
  });
  return [
    h("div.top", { "data-poll": id, "data-stage": poll.stage }, h("div.heading", h("h1", titleOf(poll))), actions(poll, path, latest)),
    state,
    current && h("nav.tabs", { "aria-label": "This poll" },
      tabs.map(([address, name]) => h("a", { id: `tab-${address}`, href: `#/poll/${id}/${address}`, "aria-current": address === current[0] && "page" }, name))),
    current && (await current[2]({ home, poll, path, latest, detail })),
  ];
}

const presenceOf = ({ present, members, threshold }) =>
  `${present} of the ${count(members, "computer")} guarding its key ${present === 1 ? "is" : "are"} present. Counting takes ${threshold}.`;

function stateOf(poll) {
  const left = poll.closes_ms - Date.now();
  const when = poll.stage === "open" ? `Closes ${date(poll.closes_ms)}, in ${duration(Math.max(left, 1000))}` : left < 0 && `Closed ${date(poll.closes_ms)}`;
  return [
    h("p.state", { id: "state" }, stagePill(poll), h("span.muted", poll.is_roll ? count(poll.voters, "member") : [poll.opens_ms > Date.now() && `Opens ${date(poll.opens_ms)}. `, when]),
      poll.part_of ? h("a", { id: "to-election", href: `#/poll/${poll.part_of}` }, "Back to its election")
        : poll.roll && !poll.is_roll && !(poll.is_election && poll.stage === "draft") && h("a", { id: "to-roll", href: `#/poll/${poll.roll}/meeting` }, "Back to its roll")),
    poll.close_moves && h("p.muted.small", { id: "moves" }, poll.close_moves.map(({ at, from, to }) => `On ${date(Date.parse(at))} the close was moved from ${date(Date.parse(from))} to ${date(Date.parse(to))}. `)),
    poll.marked_aside && notice("warn", "You set this motion aside", "Version 3.1 could not end it, so the network takes votes until its close, and publishes a count if there are enough."),
    waits[poll.stage] && notice("busy", ...waits[poll.stage].map((text) => text.replace("the poll", `the ${nounOf(poll)}`))),
    poll.presence && h("p.muted.small", { id: "presence" }, presenceOf(poll.presence)),
    poll.failure && poll.is_roll && notice("bad", "The network was reset, which ended this roll", "Duplicate it, and send out the new links."),
    poll.failure && !poll.is_roll && notice(poll.cancelled ? "warn" : "bad", `This ${nounOf(poll)} has no result`, poll.failure, ` Its fee of ${count(poll.fee, "coin")} was refunded. The network's charge was not.`),
    poll.danger && !poll.is_election && notice("bad", "This poll is at risk", poll.danger),
    poll.trouble && notice("warn", poll.trouble, "The console keeps trying."),
    poll.mail_trouble && !poll.part_of && notice("warn", "Mail is held up", poll.mail_trouble, " Nobody is lost: their messages are waiting."),
    poll.mail_delay && notice("busy", "Mail is waiting, and will go on by itself", poll.mail_delay),
    newLinksNotice(poll),
    poll.callback_trouble && notice("warn", "The callback has not been taken", poll.callback_trouble, " The console keeps trying."),
    poll.notice && notice("warn", poll.notice, may("run") && button("dismiss", "", "Dismiss", () => api("DELETE", `polls/${poll.id}/notice`))),
  ];
}

function actions({ id, stage, fee, roll, is_roll, is_election, part_of, may_set_aside }, path, latest) {
  if (part_of) return null; // which is steered as one
  const noun = nounOf({ is_election });
  const preview = async () => {
    await allSaved();
    await get(`${path}/preview`); // which says what is wrong, if anything is
    dialog("As a voter sees it", h("iframe", { title: "The voting page", src: await ticket(`${id}/preview`) }));
  };
  const duplicate = async () => {
    await allSaved();
    go(`poll/${await api("POST", `${path}/copy`)}`);
  };
  const remove = async () => {
    const polls = is_roll ? (await readMeeting(id)).polls : [await get(path)];
    const { roll: members, polls: others = [] } = roll && !is_roll ? await readMeeting(roll) : {};
    const isAlone = others.every((other) => [other.id, other.part_of].includes(id));
    // The draft of an election's roll goes with it.
    const rollStays = members && !(members.stage === "draft" && isAlone);
    const consent = { unreleased: false, roll: false };
    const work = async () => {
      await api("DELETE", `${consent.roll ? `polls/${roll}` : path}?unreleased=${consent.unreleased}`);
      forgetDraft(id);
      go("");
    };
    dialog(is_roll ? "Delete this roll, and all its polls?" : `Delete this ${noun}?`, form("confirm", "Delete", work,
      h("p", rollStays
        ? ["Its messages and its record of who voted are removed from this computer. Its roll, “", titleOf(members), "”, stays, with every member's name and address, until you delete that too."]
        : "Its voters and messages are removed from this computer.", " A saved archive, and what is public, stay."),
      rollStays && isAlone && may("own") && editing(consent, "delete").tick("roll", "Delete the roll too.", "Its members' links will serve in no later vote."),
      polls.some((poll) => poll.locked && poll.stage === "complete")
        && editing(consent, "delete").tick("unreleased", "Never release.", "A result that is locked will stay so, and this console will no longer show it.")));
  };
  const refund = `You get back its fee of ${count(fee, "coin")}, but not the rest of the price, which was the network's charge.`;
  const cancel = () => confirm(`Cancel this ${noun}?`, `${roll ? "Nobody can then vote in it" : "Every link stops working"}. ${refund} You can cancel only until ${may_set_aside ? "it has enough votes for a result" : "somebody votes"}.`, `Cancel the ${noun}`, () => api("POST", `${path}/cancel`));
  return h("div.actions",
    !is_roll && !is_election && button("preview", "", "Preview", preview),
    may("run") && button("copy", "", "Duplicate", duplicate),
    may(stage === "draft" ? "run" : "own") && (is_roll || ["draft", "complete", "failed"].includes(stage)) && button("delete", "", "Delete", remove),
    may("run") && stage === "open" && !is_roll && [moveButtons(path, latest, noun), button("cancel", "", `Cancel ${noun}`, cancel)],
  );
}
