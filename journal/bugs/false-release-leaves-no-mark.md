# A gateway that releases falsely leaves the result unmarked

**Gone in edition 3,** where a voter near the close gives a second gateway the stub at once. The rest is of edition 2.

**Showed.** In [the review of tickets](review-casting.md), and now in the simulation. A lying gateway gives tickets in a poll's last second, and releases it. The others have nobody in line, so it is sealed at its close with no warning.

**Cause.** The warning follows from the seal, and until then only the liar and the voter know of the ballot.

**Fix.** A voter is [told "in line" only once two gateways hold the poll](slow-voter-lost-with-a-gateway.md), so a false release loses nobody who was told. Those who are lost get `NotCounted`.
For the rest, an honest gateway must hear of the ballot either before the seal or after it.

*Before.* We had voters with no receipt go to a second gateway 0.4 s before the close. In 20 simulated surges of 300 ballots, the liar's victims fell from 901 to none, and the last second's uploads rose from 3,300 to 6,244.
Then we ran surges of 3,000 ballots on real processes, on three cores, with two honest gateways, old and new alternately. `TooLate` went from 34, 14 and 51 ballots to 115, 66 and 108.
That shuts voters out of every busy close, also unmarked, to save those of a rare liar. So it was undone.
To hold every seal until such voters arrive would take 3.4 s, where 2 s are promised.

*After.* A gateway that is shown the liar's ticket could log a note. That catches only a liar who signs against itself. One that gives a ticket that does not hold, or none, drops the same voters,
and an honest gateway then gets just the bytes that a late voter sends. So a note would mark either no liar who takes care, or any poll that one late voter chose. It was not built.

It was weighed again when [the outside check](../outside-check-3.md) saw an honest gateway say "in line" to such voters, up to 0.95 s after the seal, and then `NotCounted`. That gateway had not yet heard of the seal.
If it checked each ballot's proof and serial first, its note would give no stranger or liar a new power. But the warning would not be sure, and it is no small change:

- Only a gateway that a seal cut off may log a note. To let any, the rules would have to remember every poll's gateways for an hour, and both verifiers and the module would have to follow.
- No proof shows that there is no note, and this one would come after the seal, and often after the result. So the liar could [keep it back](note-kept-back.md), and a saved result would lack it. That is why the warning now follows from the seal alone.
- Every reader of every result would have to ask two gateways for notes, where now only one with a warning does.

**Test.** `go test ./internal/lab/sim -run FalseRelease`. `TestAFalseReleaseLeavesTheResultUnmarked` passes.
