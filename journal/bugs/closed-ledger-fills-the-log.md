# Sound replicas of a closed ledger logged several lines a second

**Found by.** A reading of the logs of [the final checks](../final-checks-3-1.md#eras) of 8f6264f1.

**Showed.** Three replicas of five were blank, so the ledger stayed closed. For 21 minutes the other two each logged "holds every blob that its peers do" 200 to 520 times a minute. That buried the line that says what is wrong.

**Cause.** `concludePoll` copies blobs after each first poll, and the gate begins again whenever it finds too many blank. Each copy was logged.

**Fix.** Only the first copy of each wait at the gate is logged. The gate itself is unchanged, and still lists its peers' blobs at each attempt. A longer pause between attempts would spare that work, but delay the opening, and was not tried.

**Cost.** The log does not say how long a later copy of the same wait took.

**Test.** `TestAReplicaThatWaitsForAResetDoesNotBuryTheReason`. Before the fix, 11 of a minute's 241 lines gave the reason.
