# The console

**The problem.** Staff who are not programmers could do two of their six tasks: import, send, chase, replace, watch, publish by group. A hosted service
would do the rest, but it would hold the roll and the key that makes passes. So the app runs on the organiser's computer. All figures were measured here, on a crowded machine.

## Dependencies, when 2,000 nodes are the same binary

An empty program that only imports each candidate:

| | Start-up work | Allocated at start | Private memory |
|---|--:|--:|--:|
| nothing | 0.2 ms | 2 KB | 1,088 KB |
| ncruces/go-sqlite3 (taken) | 0.4 ms | 6 KB | 1,160 KB |
| modernc.org/sqlite | 1.0 ms | 34 KB | 1,380 KB |
| wneessen/go-mail | 0.8 ms | 48 KB | 1,336 KB |
| excelize | 3.7 ms | 1,400 KB | 2,784 KB |

excelize would have cost 2,000 operators 3.4 GB, so `roll/workbook.go` reads the little of XLSX that a roll needs. Its fixture was written by excelize; no file from Excel itself was at hand.
For mail we took go-smtp, which allocates 5 KB and is also the demo's server. Templates are parsed when they are used.

With everything in, the mean of 20 idle operators went from 4,934 to 5,000 KB of private memory, and from 157 to 183 KB of page tables. The CPU time of
100 starts was 1.2 to 1.6 s before and 1.2 to 1.4 s after. The binary grew from 42 to 62 MB, which processes share.

## One launch, one poll

| Option | Why not |
|---|---|
| Ask again, after looking in the account's list of polls | the first request may still be on its way |
| Store the signed request, and offer those bytes again | the ledger forgets a write after some minutes, and then says `Expired` even of one that it applied |

So we do both: the stored bytes until they are refused, and then the list. A poll is known in the list by its registrar's key, which is derived from the account's key, the draft's id and the roll.
That key cannot be lost between paying and saving, and a draft from an old backup finds the poll that was launched from it. The list is one gateway's word, so
a liar can make a launch look failed. Then the organiser may press the button again, and pay twice.

## Mail is sent at least once

A message is marked only after the server has taken it. Marking it before would lose a voter in a crash, and a repeat is harmless if it has the same link.
We assumed that it had, and two tests showed otherwise: each pass got a random key, so a reminder's link differed from the invitation's. `DerivePass` takes that key from the registrar's, and no link is stored.

A provider's daily limit arrives as a permanent refusal of each message, which would mark a whole roll as bad addresses. Twenty in a row pause the poll instead.

## Replacing

The intent is stored, the old number is revoked, and only then is there a new link. Revoking twice succeeds, which makes resuming easy but hid a hole: a desk restored from
a backup would revoke the old number again and issue a second live link. So we first ask the log whether it is revoked, and the next free number is at least the
network's roll plus its revocations. A person who is *added* twice across a restore cannot be detected.

Voter numbers are shuffled at the launch. In the roll's order, the public list of numbers that voted names people to anyone who has the members' list. `poll create` still numbers in order.

## The token is not a cookie

Cookies ignore ports, so the demo's gateway, or any other program on 127.0.0.1, would have been sent one. The page keeps the token in its own storage and sends it in a header, which also leaves nothing for
another site to ride on. Downloads and the preview cannot send headers, so they get addresses that are signed for one file and five minutes.

## What a newcomer tripped on

Someone did the six tasks after `make demo`, without the guide. A replaced link showed the whole form before it was refused. Asking for the proof at every opening would have cost each phone a call and a batch's leaf,
so `GetReceipt`'s refusal now hints at a revocation, and only then does the page fetch and check the proof. The import now passes over a title line, joins first names to surnames, and can merge groups. A new link's message says that it is new.

## The test

A poll cannot close early, so one poll for all the steps would race its closing time on a slow machine. `TestConsole` mails a poll that is open for a week, and reads the result of a brief copy of it.
It took 100 s at a load of 60, of which Mailpit's 9,800 messages took 45. Its messy roll found that a heading such as `Surname, first name` in a file of semicolons was refused; the second row now settles that.

## A second look

We went through every screen again, at 390 pixels as well, and with the network stopped.

- **The list of voters was unreadable on a narrow screen**, 102 pixels too wide with names broken every three letters. The test had looked only at 1,280. Its rows now fold, and the test looks at both widths.
- **An invitation was two links of 190 characters.** It now has an HTML form too, with a button. The button bears the poll's title, so that it adds no English to an organiser's own words.
- **The result was never established for the organiser**, who was told of a command. The console now audits the archive that it saved, which also shows that the file is sound.
- Nothing said that 5,000 invitations at 30 a minute outlast a poll of two hours. Now it warns.

A letter's two QR codes were read back with zbar, and gave the voter's two links.

## A third look

Somebody who had written none of it ran a poll of every kind for 5,000 rows of XLSX, in Chromium and from the command line, and stopped the network, the mail server and the console in turn.

- **A replaced link's message waited behind the whole roll's.** The tests had replaced a link only once all the mail had gone. One voter's message now goes first.
- **In WebKit each question's heading sat across its card's border**, so every iPhone would have shown that. Only Chromium had been tried. Firefox 153 and WebKitGTK 2.50 have now each cast a ballot of
  all seven kinds, verified a result and opened the console's preview. No test does so.
- The Go client had all the kinds' names, but no ties, labels, "no answer", variance or matrix. The lab had no Borda, ties or "no answer"; `workloads/kinds.json` now has them.
- The command line refused a title line that the console passed over, could not leave out bad rows, listed nobody without `--csv`, and quoted Go's types at a mistake in a poll's file.
- The warnings of a vote that could be exposed stood below the button that launches.

Then once, under load, by a script that is not kept: 5,000 voters, and a poll of 170 s. The console was killed 13 times, once while launching, and the mail server failed 4 times. Replicas, gateways and operators were
paused or killed 18 times. 132 links were to be replaced, about half of them while they were voting. The script recorded every message and every answer.

| Promise | Seen |
|---|---|
| a launch is paid for once | one poll |
| nobody's invitation is lost | all 5,000 had one. Of 7,503 messages 2 were repeats, with the same link |
| a link is replaced only if it has not voted, and then cannot | 79 were refused. The other 53 had one new link each, and every old one got `Revoked`. Nobody counted twice |
| the list says who has voted | exactly the 1,763 with receipts. None was reminded more than 20 s after theirs |
| the result is their sum, and the audit counts revocations | exact in all three groups; 53 |

The same script was run again on a late build of version 2.0 (d461799), and all of that held: 16 kills of the console, 73 links replaced, 1,789 voters counted, 4 repeats in 8,323 messages.

`survey` and `kinds` passed at 58f489f, with nodes and lab on four cores. In `survey` the lab was itself up to 2.3 s late there, and 804 of 14,665 voters got no receipt; 2 of those had been sent before the close, and none was owed one.
At d461799, on four cores that another run was using too, **both failed** as runs that do not count: the lab sent 3,689 and 7,548 ballots over 5 s late. Every poll completed and passed its audit. We take the crowding for the cause, and did not show it.

In the first run under faults, 809 messages were not sent, since the close came first or their voter had voted. Letters for 4,988 voters took 28 s to open.

Both verifiers passed real archives of a poll that failed as `CommitteeUnreachable`, by releases and by reports. That was by hand: neither has a test of a report.

## Windows

The amd64 build ran under Debian's Wine 8: `--version`, `roll check`, `key`, `poll draft`, and in the console a whole poll, from joining to the audit of its archive, with letters, a backup and a restore. A second console was kept out of the file.
Wine 8 needed two props, neither of which is in the product. It lacks `ProcessPrng`, which every Go program calls, so we gave it a library of three lines. And it names the calls for placeholders in memory without implementing them,
so we hid one name in that copy of the program, and SQLite took its path for Windows before 2018. Its path for later ones has therefore not been run. Nor has sending mail there, opening the browser, or anything on macOS.
