# A voter with a ticket who falls silent early leaves no warning

**Found by.** A review of the promises, by reading.

**Showed.** A voter sends a stub 70 s before the close, gets a ticket, and never uploads. The result is clean.

**Cause.** A gateway forgets a voter who has been silent since before the last minute, and stores nothing.

**Open.** Nothing was built. To remember every ticket until the close, a gateway would need a disk, or else each restart in a poll's weeks would have to warn. And any voter who closed a tab would put a warning on the result. Such a voter was never told that they were counted, and has over a minute to vote again.

**Test.** `TestBugAVoterWithATicketWhoFallsSilentEarlyLeavesNoWarning` is expected to fail.
