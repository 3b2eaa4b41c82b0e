# A review of meetings, moves and changed votes

A reviewer who wrote none of it followed the manual on real processes, and then looked for second votes, lost changes and old closes. All figures are from four crowded cores of an EPYC.

## One member, two votes

There were three ways, all with default settings.

| Way | Mend |
|---|---|
| A copy of the register that had missed only a launch still had the right digest, and knew of no open poll. So `roll update` took a changed address as a leaver and a newcomer | An edit that can add voters asks two gateways for the roll's open polls |
| After `roll replace --address`, `roll add` of the uncorrected list brought the old address back as a newcomer | Refused, if the list repeats other members and the newcomer has the name or former address of one that it lacks |
| A member with no address was added again with one | Refused, by the name |

Refusing every namesake was dropped, since a large roll has many. So was refusing every former address: a link that was misdirected may have gone to somebody who joins later.
A member who is added alone, under a new address, still cannot be told from a newcomer.

A kill while passes were written left them in a hidden temporary file, which outlived the deletion of the real one. The rerun now removes it.

## Voters

- **A vote before the opening was saved and sent.** Its voter was told `TooEarly`, and was then refused any other answer. A gateway could also have kept it, and cast it later. Deleting the file would not mend that, so the command and Go's client now send nothing before the opening, by the ledger's time. The page still keeps such a ballot, and casts it at the voter's return.
- **Go's `Change` fetched the last ballot itself,** so a repeat after a restart could undo a later change. Saving ballots to disk would give the library a folder to keep. It takes the receipt to replace instead, as JavaScript does.
- **A page that once failed over stayed with that gateway,** which could leave every later motion off its list. Taking gateways in turn would make a room wait 13 s at each one that hangs. The page probes the others on the side, and moves when one answers.

## Closing from far away

The time that a gateway gives is a round trip old when the write arrives, and the margin was 0.3 s whatever the distance. It is now that much beyond the measured round trip, with a second try at 0.7 s.
Seconds from `Desk.CloseNow` to the new close, with a delay on each call; one run for each figure:

| Round trip, ms | Before | After |
|--:|--:|--:|
| 0 | 3.3 | 3.3 |
| 200 | 3.8 | 4.0 |
| 350 | 7.3, 7.0, 7.3 | 4.9, 4.5, 4.9 |
| 600 | 8.4 | 5.4 |

The tally comes after that. At 350 ms one run had its result within 5 s, and at 600 ms none can. Two or three reads came before the write.

They now go together. With a new client at 600 ms, one run each, the close came after 4.8 s in place of 6.0, and the checked result after 5.7 s in place of 6.9. Of that, 1.2 s is for the eras and the record, 3.6 s is the move's way and the voters' notice, and 0.9 s is the result's way back with its proofs. Even with the eras known it would be 5.1 s. Only a shorter notice, or a move that leaves the time to the ledger, could mend it, and either is a new rule.

## A status of 50,000 voters

We guessed that reading each voter out of the store was nearly all of its 0.65 s, with mail waiting for all. Counted in SQL, it took 0.2 s with no mail and 0.5 to 0.6 s with a message for each voter: most of the rest is finding each one's messages.
Counts that are kept up by triggers would mend that, and would change the store's format. They were not built.

Temporary triggers need no change of format. The desk now keeps counts in memory for each run of 128 voters, and such triggers drop those that a write touches. Another process's write drops them all.
From `HEAVY=1 go test ./internal/organiser -v -run TimesOfMail`, in ms, with mail waiting for all 50,000:

| Design | First, or after a change to all | After no change | After one message |
|---|--:|--:|--:|
| Count everybody, in two queries | 303, 517, 575 | the same | the same |
| Runs of voter numbers, which all three tables have | 1,008 | 17 | 24 |
| Runs in the list's order, which is chosen | 443, 447, 456 | 18 to 19 | 27 to 30 |

Voter numbers are shuffled, so their runs read the store at random, and a command that asks once would have lost. One cache for the whole roll was not built: each message would drop it.

## What held

Of 60 ways to save one roll, `roll create`, `add` and `update` read 45 rightly, and refused 15 with the cause. A waiting `results` and `poll watch` followed an extension. No repeat of `vote` undid a change, and neither did a new link.
