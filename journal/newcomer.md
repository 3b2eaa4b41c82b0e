# A newcomer's trial of the console

The question was whether somebody who has read only the README can run a poll in a browser. The newcomer was an AI agent that played
a polling organisation's employee and had seen none of the code. It drove Chromium by screenshots and visible text, against `make demo` at 10de4da.
It is one trial, and no human's. An agent reads every word and never tires, so a person would trip on more.

**All six tasks were done, without the guide**, in about seven minutes, five of which the poll was open.

| Task | What happened |
|---|---|
| Import | 100 members in a Windows-1252 file with semicolons, a title line, a total line, a duplicate and a bad address. Each bad row was caught, and mended or left out on the page. |
| Send | 100 invitations arrived. One was voted from at 390 pixels wide; a script cast 38 more through the same page. |
| Chase | The reminder went to 87. Of two mailboxes looked at, the one that had voted got none, and the one with a replaced link got the new link. |
| Replace | The new link voted. The old one was refused, but only after Cast. |
| Watch | Turnout in all and by region was clear, in dark as in light. |
| Publish | The page to share showed 39 votes and three of the four large regions, and its button verified them against the log. |

Not tried: Excel files, letters, weights, timed reminders, a real mail server, the console at phone size. Each screen was seen in light or in dark, few in both. None was ugly.

## What it tripped on

Worst first. What became of each is [below](#what-became-of-them).

1. **A replaced link still opens the whole form.** The console had said "The old link no longer works", so the replacement seemed to have failed.
   The voter reads "This link has been withdrawn" only after answering and casting.
2. **A title line above the headings is taken for the headings.** Name and region are then not guessed, and the real headings are a row to leave out.
3. **A name is one column.** With First name and Surname, the list had ten people called Ana.
4. **The shared page's Verify answers in jargon**: replicas, dealings, "committed at the close", and a command to type. It lists more that was not checked than was.
5. The mail with a new link is the first invitation word for word, so the voter has two and cannot tell which works.
6. Groups cannot be merged, nor a row's group mended. One voter in "Islands" cost North, with 8 votes and a minimum of 5, its result.
7. "Launch for 331" has no unit, and the launch's summary leaves out the groups' minimum.
8. "Send 100 invitations" asks for no confirmation, though a reminder does. "Cancel poll" vanishes without a word once votes arrive.
9. The demo's New poll is filled with a sample, and the invitations went out from "The Harbour Association".
10. The demo prints about 120 lines of keys, dealings and `export`s before the console's address. The README's first screen has ledger, gateway, replica and threshold.

Mended, in words only:

| It said | The trouble | Now |
|---|---|---|
| "so that no result covers only a few voters" | North was withheld with 8 votes while East was shown with 8 | it names subtraction as the other reason |
| "A group gets a result of its own with 5 votes or more" | untrue of North | "needs", and that the next smallest may be withheld too |
| "fewer than 20 voters" | the rule counts votes cast, and the setting is folded away on another tab | it says both, and the setting has a hint |
| "Everybody's answers" | stood over South's | "Average" |
| "The first leads by 3 votes" | the rows are not sorted | "The top answer" |
| "2:", "3:" | columns with no heading | "Column 2" |
| "Copy", "For everyone" | copy what, do what? | "Duplicate", "Print for everyone" |
| "Round the weights" | offered with no weights | a hint says when it matters |

## What became of them

| | Now |
|---|---|
| 1 | A replaced link is refused as it opens. |
| 2, 3 | The import passes over a title line, and joins a surname's column to the name. |
| 4 | It gives three plain things that were checked and one that was not. The old words are folded away. The console runs the full audit itself, so the organiser needs no command. |
| 5 | The message begins by saying that its link is new. |
| 6 | Groups can be merged. One row's group is still mended only in the file. |
| 7 | Prices are in coins, and the summary has the groups' minimum and the import's warnings. |
| 8 | Sending asks first. "Cancel poll" stays, and says why it is refused. |
| 9 | A new poll is empty. The sample is a draft of its own, and the sender is "Quorumglass demo". |
| 10 | It prints 33 lines, and the console's address is the last. |

No second newcomer has tried it since.
