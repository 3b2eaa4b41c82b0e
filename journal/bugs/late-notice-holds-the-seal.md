# A late change held the seal, and the result warned of voters who were counted

**Found by** an independent check of a record of clients' requests, on real processes.

**Showed.** Three voters gave notice of a change in an outage at the close, and were counted. Each at once tried another change, which was late.
The seal came 31 s after the close, and said that up to 3 to 5 voters had been given up. Nobody was lost.

**Cause.** All of a voter's notices shared one entry at a gateway. One that never saw the change still had its timely notice.
The late notice counted as hearing from that entry, and cleared the mark that its change might have been counted elsewhere. The voter waited for the seal, and the seal for the voter.

**Fix.** A late notice beside a timely one gets an entry of its own, which no beat counts. If the close is put off, it joins the others at its next try, with its first date.
To pass over it where a voter is heard would not have been enough, since a held request and a pause keep an entry awaited too.
The same case now seals 4.0 s after the close, with no warning.

**Cost.** One more entry for such a voter, while they keep asking.

**Tests.** `TestALateNoticeDoesNotKeepACountedOneAwaited`, whose seal takes 30 s and warns without the fix, and `TestALateNoticeKeepsItsDateIfTheCloseIsPutOff`.
