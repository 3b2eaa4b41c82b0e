// Plain words for every reason that a voter can meet: a heading, and what to do.

const damaged = [
  "Your ballot was not accepted",
  "It arrived damaged, or this device made it wrongly. It was not counted. Open your voting link and vote again, on another device if you can.",
];

const busy = ["The network is not answering", "Nothing is lost. Please try again in a moment."];

const words = {
  BadLink: ["This is not a whole voting link", "Part of it may have been cut off. Open it again from your invitation, or copy all of it."],
  NoReceipt: [
    "No ballot has been counted for this voter",
    "If you have yet to vote, open the voting link from your invitation. If you hold a receipt's file, it is proof on its own: show it to the poll's organiser.",
  ],
  NotFound: ["This poll does not exist here", "The link may be for another network. Ask the poll's organiser for a new one."],
  Ineligible: ["This link cannot vote in this poll", "The poll's organiser did not issue it, or it has been changed. Ask them for a new one."],
  WrongNetwork: ["This link is for another network", "Ask the poll's organiser for a new one."],
  TooEarly: ["This poll is not open yet", "Its key is still being made. Please try again in a moment."],
  TooLate: ["This poll has closed", "No ballot of yours reached it before the closing time, so none was counted."],
  NotCounted: ["Your ballot could not be counted", "It was in line at the close, but part of the network was down until the poll was sealed."],
  Gone: ["This poll ended long ago", "It takes no more ballots."],
  AlreadyVoted: ["This link has already voted", "Only the first ballot from a link counts."],
  OverWeight: [
    "This poll is full",
    "Your ballot would take it past the total of votes that its organiser allowed for, so it was not counted. Please tell them.",
  ],
  InvalidAnswer: ["These answers do not fit the questions", "Nothing was sent. Please answer again."],
  Malformed: damaged,
  TooLarge: damaged,
  BadSignature: damaged,
  BadProof: damaged,
  FalseAnswer: [
    "This site gave a false answer",
    "What it sent does not agree with the network's signed log, so this page has stopped. Please tell the poll's organiser.",
  ],
  NoEngine: ["The encryption did not load", "Check your connection and try again. If that does not help, try a newer browser."],
  Unavailable: busy,
  Overloaded: busy,
};

export function explain(reason) {
  return words[reason] ?? ["Something went wrong", "Please try again. If it happens again, tell the poll's organiser."];
}

const worthRetrying = new Set(["TooEarly", "InvalidAnswer", "FalseAnswer", "NoEngine", "Unavailable", "Overloaded"]);

/** Whether the same ballot would only be refused again. */
export function isFinal(reason) {
  return Object.hasOwn(words, reason) && !worthRetrying.has(reason);
}
