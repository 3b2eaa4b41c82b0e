# Ballots in line are lost to an outage that lasts until the close + G

**Showed.** With the ledger paused from 1.5 s before the close to 5.5 s after it, and G = 5 s, six polls completed without 144 ballots that were in line. The same goes for a committee that is out.
So it does for a reset at a close, which lost 11 ballots in an outside check. Four blank replicas took 2.9 to 3.6 s to copy all blobs from the fifth, on cores that they shared.
One alone took 0.7 s later in that run, so that was work and no wait. The fourth signer was open 0.3 s after its blobs.

**Cause.** A ballot is counted only with t members' signatures and an entry in the log. The poll is sealed at the close + G whatever has happened.

**Fix.** None is safe. A later seal would leave members too little of the decryption window, or move a deadline that is promised not to move. After the seal the total may have been decrypted,
and a second total with more ballots would give their votes away by the difference. Failing every such poll would let anybody who can hold one gateway's line sink it.
An organiser who fears an outage can choose a longer decryption window, which makes G up to five minutes.

**Cost.** The ballots. Each voter is told `NotCounted`, also on opening the link again. A gateway with a line has not released the poll, so the result always warns.

**Test.** `STRICT=1 go test ./internal/node/gateway -run TestBugBallotsInLineAreLostToAnOutageThatOutlastsTheSeal` fails, as expected. `TestAPollThatIsCutShortSaysSo` and the simulation check what is said.
