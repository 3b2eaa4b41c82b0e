// Everything that the voting page can show. What comes when is in booth.js.

import { digits, download, facts, fill, h, notice, quoted } from "../common/dom.js";
import { date, number } from "../common/format.js";
import { explainFailure, titleOf } from "../common/words.js";
import { answerList } from "./form.js";
import { explain, isFinal } from "./refusals.js";
import { addressOf } from "./storage.js";

const main = document.querySelector("main");

/** Replaces the screen, and takes keyboard and screen reader to its heading. */
function show(name, { above, heading, lead }, ...contents) {
  const h1 = h("h1", { tabindex: "-1" }, heading);
  fill(main, h("div.stack.tight", above, h1, lead && h("p.lead", lead)), contents);
  main.dataset.screen = name;
  document.title = `${h1.textContent} · Quorumglass`;
  scrollTo(0, 0);
  h1.focus({ preventScroll: true });
}

function eyebrow(text) {
  return h("p.eyebrow", text);
}

function fingerprint(hex, explanation) {
  return h("section.fingerprint.stack.tight", h("h2", "Ballot fingerprint"), digits(hex), h("p.muted.small", explanation));
}

function pollLink(id, text) {
  return h("a.button", { href: `/polls/${id}` }, text);
}

export function footer(network) {
  fill(document.querySelector("footer"),
    network.profile === "toy" && notice("warn", "This is a test network", "Its ballots are not secret."),
    h("p", "This is the network “", quoted(network.name), "”. Its id is"),
    digits(network.id),
  );
}

export function unreachable() {
  if (main.dataset.screen === "unreachable") return;
  show("unreachable", { heading: "The network is not answering" }, notice("busy", "Still trying", "Please check your connection."));
}

export function aboutToOpen() {
  show("waiting", { heading: "This poll is about to open" }, notice("busy", "Its committee is making the key"));
}

export function questions(poll, voter, form) {
  const weight = voter.weight > 1 && ` Your vote counts ${number(voter.weight)} times.`;
  show("questions",
    {
      above: eyebrow(`Secret ballot · Poll ${poll.id}`),
      heading: quoted(titleOf(poll.id, poll.title)),
      lead: ["Closes ", h("time", { datetime: new Date(poll.closesMs).toISOString() }, date(poll.closesMs)), ".", weight],
    },
    form,
    h("p.muted.small",
      "Your answers are encrypted on this device, and only the total of all ballots is decrypted. ",
      `To read yours, ${poll.threshold} of the ${poll.committee} operators drawn for this poll would have to conspire, or one of those who run the network's ledger would have to cheat.`,
    ),
  );
}

export function review(poll, answers, ballot, { cast, change, challenge }) {
  show("review",
    { above: eyebrow("Encrypted, not yet sent"), heading: "Ready to cast?", lead: "Once it is cast, your vote cannot be changed." },
    h("div.card.stack",
      answerList(poll.questions, answers),
      fingerprint(ballot.fingerprint, "Your receipt will show the same one. It reveals nothing of your vote."),
    ),
    // The second half of a double tap on the last screen's button must not cast.
    h("button.primary", { id: "cast", onclick: (event) => event.detail > 1 || cast() }, "Cast my ballot"),
    h("button", { id: "change", onclick: change }, "Change my answers"),
    h("details.card",
      h("summary", "Not sure you trust this device?"),
      h("div.stack",
        h("p.small",
          "Write down or photograph the fingerprint, and then challenge this ballot. Another device can then show what ",
          "it really holds. A challenged ballot is never cast: you vote afresh afterwards, so you can test with any answers.",
        ),
        h("button", { id: "challenge", onclick: challenge }, "Challenge this ballot"),
      ),
    ),
  );
}

export function challenged(poll, answers, ballot, file, again) {
  const name = `poll-${poll.id}-${ballot.fingerprint.slice(0, 8)}.challenge.json`;
  show("challenged",
    { above: eyebrow("You have not voted yet"), heading: "Check this ballot on another device", lead: "It is no longer secret, and will never be cast." },
    h("div.card.stack",
      h("p", "Save the file, take it to another device, and run:"),
      h("code.command", `quorumglass ballot check ${name}`),
      h("button", { id: "save", onclick: () => download(name, "application/json", file) }, "Save the file"),
    ),
    h("div.card.stack",
      h("h2", "It should show"),
      answerList(poll.questions, answers),
      fingerprint(ballot.fingerprint, "Compare it with the one you noted. If anything differs, do not vote on this device, and tell the poll's organiser."),
    ),
    h("button.primary", { id: "again", onclick: again }, "Vote afresh"),
  );
}

/** Returns a function to call when an attempt has failed. */
export function sending(isSaved, isEarlier) {
  const status = h("div", { role: "status" }, notice("busy", "Waiting for the receipt"));
  const lead = isEarlier && "You cast it earlier on this device. The very same ballot is being sent again, and it can count only once.";
  show("sending", { heading: "Sending your ballot", lead }, status);
  const advice = isSaved
    ? "Your ballot is saved on this device. Keep this page open, or open it again before the poll closes."
    : "This browser cannot save your ballot, so keep this page open.";
  return () => {
    if (main.dataset.screen !== "sending") return;
    main.dataset.screen = "retrying";
    fill(status, notice("warn", "No receipt yet. Still trying.", "The connection is down or the network is busy. ", advice));
  };
}

const receiptHeadings = {
  counted: ["Your vote was counted", "This page checked the receipt against the network's signed log."],
  found: ["This voter's ballot was counted", "This page checked the receipt against the network's signed log."],
  used: [
    "This link has already voted",
    "Only the first ballot from a link counts, and this is its receipt. If it was not you who voted, tell the poll's organiser.",
  ],
};

export function receipt(kind, { poll, serial, batch, countedMs, fingerprint: hex, file }) {
  const [heading, lead] = receiptHeadings[kind];
  const save = () => download(`poll-${poll}-serial-${serial}.receipt.json`, "application/json", file);
  const address = location.origin + addressOf({ poll, serial });
  show(kind, { above: kind !== "used" && h("div.seal"), heading, lead },
    h("div.card.stack",
      fingerprint(hex, "The receipt shows that this ballot is in the total. It cannot show anybody how you voted."),
      facts(["Poll", poll], ["Voter number", serial], ["Counted", date(countedMs)], ["Batch", batch]),
    ),
    h("button.primary", { id: "save", onclick: save }, "Save the receipt"),
    pollLink(poll, "Follow the poll"),
    h("p.muted.small", "Look it up again at any time: ", h("a", { href: address }, address)),
  );
}

export function failed(poll) {
  show("failed", { heading: "This poll ended without a result", lead: explainFailure(poll.failure) }, pollLink(poll.id, "See the poll"));
}

export function refused(error, voter) {
  const [heading, lead] = explain(error.reason);
  show("refused", { heading, lead },
    !isFinal(error.reason) && h("button.primary", { onclick: () => location.reload() }, "Try again"),
    error.reason === "TooLate" && pollLink(voter.poll, "See the poll"),
    h("details.muted.small", h("summary", "Technical details"), h("code", error.message)),
  );
}

export function lookUp(known) {
  const field = (name, label) => h("label.field", label, h("input", { name, required: true, inputmode: "numeric", pattern: "\\d{1,9}" }));
  const onsubmit = (event) => {
    event.preventDefault();
    location.assign(addressOf(Object.fromEntries(new FormData(event.target))));
  };
  show("lookup", { heading: "Look up a receipt", lead: "To vote, open the link or QR code from your invitation." },
    h("form.card.stack", { onsubmit }, field("poll", "Poll number"), field("serial", "Voter number"), h("button.primary", "Look up")),
    known.length > 0 && h("section.stack.tight",
      h("h2", "Cast on this device"),
      known.map((voter) => h("a.button", { href: addressOf(voter) }, `Poll ${voter.poll}, voter ${voter.serial}`)),
    ),
  );
}
