# The union's election, from import to certificate

Somebody who built none of it ran it in [the console](elections-in-the-console.md), from the guide. Every figure equalled a separate count. Two bugs were found and mended.

## What was run

A `devnet` of the standard profile, with 4 replicas, 4 boxes, 2 gateways, 14 operators and committees of 7, on three crowded cores. Chromium, and Python's mail server.
The roll was a generated export of 12,000 members, with numbers, namesakes, shared addresses and French headings. There were two national contests and nine regional ones, one by transferable vote,
with a French translation, a picture, a logo, a skipped question, changes and a lock.

- The console was killed once while it made the roll, and once after two contests. The account paid for one roll and eleven contests.
- 180 members cast 540 ballots, and 32 then changed all three of theirs. Three used the page, and the rest the command.
- Meanwhile a gateway, a box, the leader and two operators were killed, and were down together for 15 s. The operators never came back. Another operator and another box were killed at the close. No voter had to try again.
- A later export moved one who had not voted, removed two, of whom one had voted, and added one. The ended links were refused. So was each export that moved one who had voted, or brought the leaver back in another region, even with "different people" ticked.
- It was extended, closed early, read while locked, and released.

| Held against the separate count, or the export | Found |
|---|---|
| The console's and the certificate's totals and turnouts, and the report's outcomes and turnouts | Equal in all 11 contests |
| The voter's page, the results page, the report's totals and the CSV | Equal in the national contests that were read: both on the voter's page and in the CSV, and the President's in the others |
| The 42 rankings, and their winners by a count of our own | Equal |
| `election audit`, and the second verifier | Both pass all 11. The certificate is one page, and has their SHA-256 |
| 11,394 messages and 589 letters | Each message had its member's link, address, language and extra column. The letters' languages add up as the roll's |
| Markup, formulas and `{link}` in names, titles, translations and extra columns | Text in the pages, mail, letters and certificate, and quoted in both exports |
| Names, addresses and telephone numbers in every node's disk and log, and in the archives | None, where a contest's title is in 29 files |

One line of the record was corrected, before the close and from a screenshot: the script's second tap on a ranking came at once, and the page drops such taps.

## What its builders had not tried

| Tried | Found |
|---|---|
| 30 members with decimal weights and two group columns, in a contest limited by both | Totals, groups and quorums are right, after moves and new weights in mid-vote |
| One holder of three proxies in that election, of whom one had voted and one had in part | Each vote counts once. The giver cannot vote again or be moved after a withdrawal. `vote` with the holder's link offers only their own contests |
| Whole ballots changed while every replica was paused from 13 s before the close until 8 s after | Both counted, one from a new folder |
| A pick, a number and a scale skipped at the terminal, one through another | Right |
| 65 ways of saving the roll | None misread. Ten are refused, with the cause |
| A console of 3.1, with a standing roll and a draft | It opens, with the same links. No open poll was in it |

## The bugs

**The console ended a new proxy at once.** It said "The proxy is given", and then "Nobody has given a proxy", and both the giver's link and the holder's copy were dead. The desk reads all its rows and then tends each.
The roll's row was from before the first proxy, so its meeting had ended at time zero, while the givers were read afresh. The more polls a console follows, the longer that window is.
It now decides again from a new row, in the turn in which it acts. `TestARowThatWasReadBeforeAProxyDoesNotEndIt` failed before.

**A question could not depend on a motion.** The editor offered one tick with no label for all the sides that had no wording of their own, and the draft was then refused. `TestTheConsoleSkipsByAMotionsAnswer` failed before.

## Seen, and left

- A console that is killed while it makes an election's roll does not go on to the contests. The election is still a draft, and the roll is paid for once. The guide now says so.
- A mail server on this computer that offers no STARTTLS is greeted twice. The standard allows that, but Python's old `smtpd` refuses it.
- "Votes may show" must be ticked for the members, and again for the contests.
- The preview of an update does not say that it will be refused for moving one who has voted.

## The lock in JavaScript, by reading

No way was found for a lying gateway to learn the lock, or to cause a wrong or early release. The record that names the dealings is proved, and must be complete. Each dealing is held to its hash.
The request's nonce comes from a proved leaf, and must give the lock key in the signed request. A gateway that denies a release only has the same one sent again.
So false dealings take a quorum of keepers, as [was known](elections-in-the-console.md#a-lock-in-javascript). No lying gateway was run.
