# After a committee's outage, a gateway waited as long again before it asked a spare

**Showed.** On real processes. A committee of 6 of 11 was paused from 4 s before the close, and nine or ten came back 10 s before the seal's last moment. Of ten voters in line, one or none was counted.

**Found by** the tester u-ballots.

**Cause.** Once one member has signed, the rest were given as long again as that one had taken. That included the outage.

**Fix.** They get at most twice what the lane's batches took before this one set out, or about a second if that is more. And the time left until the seal is shared among the spares, so that each has its turn.
A gateway that is holding batches back keeps only the second rule, with at least 2 s, since spares would add to an overload. The tester's case then counted all ten within 1.2 s, with one, two or five members still paused.

**Cost.** When members turn slow all at once, the first batches go to more of them than they must. In [the model of slow links](slow-members-and-faults.md), a lone gateway's surge of 300 took 105 to 160 s, where it took 105 to 141 s.

**Test.** `go test ./internal/node/gateway/line -run SparesWaitAsLongAgain`
