# A replica waited 3 s at its gate for a peer that had just failed

**Mended. An election on slow links is still open.**

**Showed.** In the simulation, once it timed every stay at the gate: about two schedules in 10,000, such as seed 34001549. A replica returned, and another failed within a few round trips.
The first stayed shut for 3 to 4 s. Where it was needed for a quorum, the ledger stood still for that long. Harsh seed 53019815 had a peer whose disk had hung before.

**Found by** [the third review of the simulation](review-3-sim.md).

**Cause.** It copies the log from one peer, and blobs from all that have answered it. If one of those failed, the gate began again only after 3 s with no progress.

**Fix.** Two steps, each to a state that the gate could reach before, so its argument is the same.

- If a peer that it is copying from is silent for 0.7 s, and enough others are open for a marker, it begins again. It does so once in a process's life: on a thin link the pings wait behind a chunk of the log, and it would begin again for ever.
- When a marker lets it by, a copy of blobs that includes a peer which has not answered is called off, and its report is ignored. The blobs are then copied from those that did answer, as they are to a blank disk.

With real replicas, one that restarted while a peer's blobs hung served after 0.4 s, and after 15 s if the copy was not called off.

**Cost.** On a thin link, one needless new start, which keeps what has been copied. A second peer that fails later in the same stay is waited for as before.

The simulation now allows every stay 2 s, where it allowed 5 s if a peer failed. It cannot go back to its first 1.5 s: see below.

**What is left.** A replica that returns as the leader is lost needs an election, which takes a second, and then about six round trips. With 80 ms and slow links that was 2.07 s in seed 52009982, and with 160 ms and slow links it is up to 3 s.
With two of the three voters starved, whose timers slow down on purpose, it was 3.5 s in seed 7087749. In seed 610006 a peer was cut off and then the leader lost, which took 2.2 s.
Nothing there waits in vain. A blank disk now copies the log and the blobs at once. In the test's 40 seeds that took the stay from 2.50–3.29 s to 2.24–2.93 s, and so only moved the limit.
In the first seed the election ends after 1.56 s, and the marker and the copy take the rest. Nothing shorter than a marker is safe among five.

**Test.** `go test ./internal/lab/sim -run 'TestBugAPeerThatFailsKeeps|TestAPeerWhoseDiskHangs|FailsAfterThePolls'`, which fail without the fix. `TestBugAnElectionOnSlowLinksKeepsAReplicaAtTheGate` is expected to fail.
