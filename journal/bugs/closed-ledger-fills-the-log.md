# Sound replicas of a closed ledger log several lines a second (open)

**Found by.** A reading of the logs of [the final checks](../final-checks-3-1.md#eras) of 8f6264f1.

**Showed.** Three replicas of five were blank, so the ledger stayed closed. For 21 minutes the other two each logged "holds every blob that its peers do" 200 to 520 times a minute. That buried the line that says what is wrong.

**Cause.** By reading. `concludePoll` copies blobs after each first poll, and the gate begins again whenever it finds too many blank. Each copy is logged.

**Fix.** None was tried: it was found after the code was frozen.

**Test.** None yet.
