# After a long outage the ledger never got its quorum back

**Showed.** With a majority up and fewer than Q for about two days, the replicas that returned stayed at "copying the log" for good.
One liar could do the same in seconds, and neither the bar nor a reset helped.

**Cause.** With too few signers the leader handed over every 1.5 s, and each new leader logged an empty entry. A chunk of log was cut by the size of
its entries' data, so all the empty ones went in one message. The receiver refused that as too dense, and asked again.

**Fix.** An entry counts for at least as much as a tick, in memory and on the disk (`core.EntrySize`). That also frees a network that is already stuck.
And a pong now says whether its sender hears enough signers. A leader hands over only to one that does, so an outage logs nothing.

**Cost.** One field in the pong. An older build leaves it out, and is handed the lead as before.

**Test.** `TestALongOutageNeverEnds` and `TestALiarsEmptyEntriesOutlastTheBarAndTheReset` (`go test ./internal/node/ledger/replica -run 'Outage|EmptyEntries'`).
The first used to measure the rate of empty entries. That is now zero, so it writes them at the highest rate that the old build showed. In the second the liar now waits for each acknowledgement, and not for fixed times.
In `replica/core`: `TestAnOutageAddsNothingToTheLog`, and `TestOneSlowDiskWithNoSpareMakesAnElectionStorm`, which now allows no election where it allowed 20.
