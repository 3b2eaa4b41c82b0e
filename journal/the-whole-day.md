# The whole day

**The problem.** `day` is 300 polls of 50,000 in 35 minutes: 8,700 ballots a second, on five replicas that are 80 ms apart. It can be afforded once, so it was worked out first.

## Too many batches

The ledger pays by the batch. A gateway sends one every 200 ms for each poll that has a ballot waiting, and a poll of 50,000 began at 13 gateways, each of which saw two or three ballots a second.

| Batches a second | |
|---|--:|
| that `day` would have offered (computed) | about 7,900 |
| that five replicas of eight cores took at 80 ms, before they collapsed | about 2,300 |
| the same, with a stream's window widened from 4 to 12 MiB | about 3,000 |
| that `day` offers now (measured in the rehearsal below) | 1,520 |

The first three figures are from an earlier sitting whose notes were lost, and have not been measured again. An entry has 13 KB, so 4 MiB in a round trip allows at most 4,000 a second.

| Option | |
|---|---|
| Space batches further | 3,900 lanes would need 2.6 s, and every voter would wait for that |
| Many batches in one entry | [saves 3%](batches-a-second.md#many-batches-in-one-entry) |
| A wider window | taken; not enough |
| **Begin a slow poll's ballots at fewer gateways** | chosen |

A poll's serials are dealt out in [stripes](../docs/casting.md). Those were 4,096 long, and are now as many as bring 40 ballots a second if all vote evenly, up to 65,536. The voter works that out from the poll's record, so it needs no call and no
memory. The price is that a surge falls on fewer gateways: a poll of 50,000 that is open for half an hour begins at one. Its voters move on if that one is slow, as they always did.

The first three rows still stand as a limit: about 500 polls that each get ten ballots a second or more will fill this ledger, however many gateways and operators there are.

## A log that lasts 13 seconds

At that rate the consensus log takes 20 MB a second, and 256 MiB is kept. A replica that had installed a snapshot found the entries after it gone, and needed another. So replicas
now keep up to 2 GiB more for a peer that is open and following.

## Rehearsals

Both at ddd4d22, with the four kinds of fault that `day` has, and 80 ms between any two machines.

| | Five minutes at the full rate | Twenty at a third of it, for a long log |
|---|--:|--:|
| Machines; cores | 143; 408 | 46; 156 |
| The checker | passes | passes |
| Ballots counted | 2,138,393 of 2,139,000 | 3,299,842 of 3,300,000 |
| Batches a second | 1,520 | 1,400 |
| Receipt wait: median, p99 | 0.61 s, 1.69 s | 0.54 s, 0.71 s |
| Worst tally wait | 2.25 s | 1.81 s |
| Leaves when a replica was wiped | 0.2 million | 1.2 million |
| It was open; level, after | 25 s; 33 s | 55 s; 58 s |

Both times the wiped replica took two snapshots. The log is held while one is sent, but not through the 8 s of copying blobs that follow. We had meant to prevent that, and it is
the better outcome: the second snapshot brought 70,000 entries in 3 s, where following the log gains only about 1,000 a second.

The checker took 20 s and 2.8 GB for the first history of 690 MB, so the whole day's would fit a machine with 32 GiB.

## The run

It was made once, at d461799, with the replicas' send buffers at 32 MiB. [The manual](version-2-many-machines.md#the-whole-day) has its figures. All 300 polls completed by 2,103 s, and nine voters' machines had ended their audits by 2,938 s.

**Then we lost part of the record.** Four virtual machines were taken away or died, we do not know which: one of the ten with voters, and three of the 128 with operators. None was reported lost until after
the other audits had ended. Each history was only on the machine that wrote it. That was our mistake: they should have been copied off as they grew. There was no budget left for another run.

The checker, on the other 155 histories, **fails the run** with 1,258 violations. These are all of them:

| Violation | Times | What is missing |
|---|--:|---|
| too few submissions were sent; a turnout above the receipts; a tally above the acknowledged votes | 300 each | a tenth of each poll's voters |
| ballots in the sum that nobody has a receipt for | 270 | the same |
| no list of counted ballots; not audited | 30 each | that machine's share of the polls |
| a kill struck too few operators | 28 | the three machines' logs of faults |

It found no owed ballot lost, no acknowledged ballot missing from a list, no wrong refusal, no late seal or result, and no fee astray. To see whether the missing tenth explains the rest, we wrote a small program for the occasion.
Nobody else has reviewed it. The plan says how each of those voters voted, except that some sent two different ballots.

- In the 270 lists, every ballot of the other nine tenths matches a receipt.
- In all 300 polls, the result less the acknowledged votes lies within what the missing voters' planned votes allow. That leaves a count at most 41 votes of room. In 255 polls it equals their first ballots exactly.
- 46 of the missing 1.5 million were not counted, against 413 of the other 13.5 million. We cannot tell whether any of the 46 was owed a receipt.

## A poll of a million

[The manual](version-2-many-machines.md#a-poll-of-a-million) has the run at ddd4d22. Its batches were full: 15,783 for the million. The earlier sitting had run it once, before stripes.
All that is left of that run is that it passed, with 999,917 counted, an exact tally and a good audit.
