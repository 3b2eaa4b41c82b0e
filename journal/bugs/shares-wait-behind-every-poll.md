# At a crowded replica, each call of a share waited behind those of every other poll

**Showed.** In a profile of [the overload](overload-fails-polls.md), over a thousand calls stood at each replica's door after the seal. The polls advanced together, and most missed their window.

**Found by** the third round of work on that overload.

**Cause.** Callers took turns. A share takes up to three calls, and each went to the back.

**Fix.** While calls wait, those of an operator who owes a share go in the order in which the polls were closed, and have two turns in three. The replica knows from its own state who owes one, so no call names a poll.
A seat has eight such calls, so a member that keeps its share back cannot stay in front. The errand that judges whether a replica serves anybody waits as the last poll's share would, too.

It helps, and does not end the bug. `rush-4` was run with and without it at the same time, on halves of a virtual machine of 32 cores, and the halves were swapped each time. The machine was slow that day, and uneven.

| Steal | With: anchors at the close | Complete | Owed and lost | Without: anchors | Complete | Owed and lost |
|--:|--:|--:|--:|--:|--:|--:|
| 4.5% | 0 | 26 | 8,546 | 0 | 0 | 9,044 |
| 2.9% | 577 | 129 | 8,280 | 462 | 74 | 8,761 |
| 0.5% | 516 | 117 | 8,965 | 647 | 87 | 8,298 |
| 0.0% | 1,313 | 288 | 6,162 | 1,056 | 175 | 6,111 |
| 0.1% | 998 | 187 | 7,534 | 1,079 | 217 | 6,050 |
| 0.0% | 2,120 | 293 | 3,815 | 1,586 | 225 | 5,741 |

The fix does nothing before the first seal, so the anchors show only how fast each half was. In four of the six pairs the half with the fix was as fast or faster, so these runs overstate its gain.

**Cost.** While shares are waiting, batches, dealings and readers have a third of a crowded replica's turns. That was not measured apart.

**Test.** `go test ./internal/net/limit -run TestRankedRequests`, and `go test ./internal/node/ledger/backlog -run TestMembersAreRanked`. The first fails if the queue ignores ranks. Neither covers the line in which a replica gives the rank, and the simulation has no door.
