# One slow disk voided election after election

**Found by.** An independent test of version 4.0.

**Showed.** One follower of four took 0.9 s for each sync. When the leader was killed there was none for 10 to 90 s, though three slow disks took only 3 to 8 s.

**Cause.** A candidate waited for votes in proportion to its own disk. It then stood again, which dropped the vote that the slow replica was writing.

**Fix.** A candidate keeps its term, and asks again, while it can win with voters who are heard and have yet to answer, and no majority could do without them. In the core's simulation, with syncs of 0.4 to 2 s and unequal links, that took the runs with no lasting leader in 10 s from 204 of 500 to 69. Three more causes then showed:

- Pre-votes waited behind the slow disk, so every rival got one at the same moment, and the vote split. They now go at once, since they promise nothing. A member that is still writing does not stand. That left 85 of 1,500.
- The new leader handed over to a peer that had merely heard first that the slow disk had finished. An heir must now have had enough signers for 0.7 s. That left 3 of 1,500.
- A member that had granted a pre-vote waited by its nearest peer's round trip, and stood against a further candidate. It now goes by the paths to the candidate and onward. That left none of 2,000.

On real processes a leader now comes in 3.0 to 3.2 s with syncs of 0.9 s (six kills), and in 7.7 to 7.9 s with syncs of 2 s (four).

**What failed.** That last wait at first applied to a deaf leader too, and `TestTheLedgerGoesOnWithinTwoSecondsOfItsLeaderGoingDeaf` failed. It now needs a candidate that answers pings.

**Cost.** On far links, a candidate that dies as it canvasses delays the next by up to 0.8 s. No message has changed. A vote that still splits costs a second write on the slow disk.

**Tests.** `TestALeaderIsElectedBesideOneSlowDisk` and `TestSimulationOfUnequalDisksAndLinks`.
