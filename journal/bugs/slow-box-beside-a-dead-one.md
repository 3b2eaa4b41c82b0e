# Beside a dead box, one whose syncs take over 3 s lets no ballot through

**Found by** a tester of version 4.0. It is open.

**Showed.** One box of four was dead, and another's syncs took 3.5 s. Dealings and shares passed, and polls were sold, but 93 to 100 of 100 voters with tickets were not counted. The results warned. At 2.5 s all were counted.

**Cause.** A box fails its probes once a sync is 3 s old. At W the gateway gives up a store if too few boxes pass theirs, though the signature would come half a second later, and be good for 10 s. Each retry meets the same end. Between tries the box is idle, and says that it is ready.

**Tried.** No fix was. A store that ran for a signature's life would let the ballots through. But the gateway must still call a shard out of reach within W when a disk hangs, and cannot tell the two apart by then. So a store has to outlive that verdict.

**Test.** `TestBugABoxWhoseSyncsOutlastWBesideADeadOneTakesNoBallot` in `gateway/casting`.
