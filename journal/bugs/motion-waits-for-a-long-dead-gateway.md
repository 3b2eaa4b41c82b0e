# Each short motion waits for a gateway that is long dead

**Found by.** An independent test of version 4.0, on real processes.

**Showed.** One gateway of three had been dead for 45 s, on a quiet network. A motion that was open for 10 s was sealed 27 s after its close. One that was open for 35 s was sealed at once.

**Cause.** `isLongDead` needs failed knocks over the whole last 30 s. But gateways knock only while some poll could close within a minute, so busy networks hide this.

**Open.** No fix has been tried. Gateways could go on knocking at a listed one whose URL is failing. Or a new edition could ask for failed knocks only since the poll's key, before which nobody has a ticket.

**Test.** `TestBugAShortMotionWaitsForAGatewayThatIsLongDead`, which is expected to fail.
