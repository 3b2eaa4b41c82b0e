# Seven tests failed now and then, since they asserted the machine's speed

**Showed.** On crowded cores. Four of `TestRunbook` on two cores all failed. Under `-race`, two each of the dense watch and the long outage, together on two cores, all failed.

**Cause.** Each is given with its fix.

**Fix.**
- `TestRunbook` began a poll every 0.6 s whatever became of the last, so a machine that fell behind never caught up. No poll now starts while a key, a receipt or a tally has been awaited for 3 s.
  And a blank replica had a minute to replay the log, with a fifteenth of a core. That wait now only catches a hang, and the poll that must outlast the outage is sized by it.
- `TestDensePollsStopEveryWatchForGood`: the starved replica took longer than a keepalive over a watch's first message, so the client left, and it began again. That was [a bug](slow-watch-starts-over.md), and is mended.
  The test also reads a resumed watch to its end, which shows the bug with no wait.
- `TestALongOutageNeverEnds` had 45 s to copy up to 172,800 entries. It took up to 195. It, and the liar's empty entries beside it, now have six minutes.
- `TestHistoryResumesFromPeersOfVersionTwo` had one minute for dozens of turns, and shared its process with that watch. Each turn now has a minute, and there may be a thousand.
- `threshold` wants five members to deal within 2 s. `make test` keeps its run with 6 s, and the other is in `make test-trials`.
- `upgrade` needs some twenty restarts before a close that is fixed ahead. `make test` plays it once, with more polls that go on until 90 s. `make test-trials` has the 45 s.
- `TestRealPolls` [already](review-client.md) takes a longer window when the machine is too slow to make its ballots, and is unchanged.

**Cost.** `make test` no longer fails for a dealing that takes 2 to 6 s, or a replica that takes one to five minutes to be ready. [The simulation](../../docs/simulation.md#limits-on-time) has the limits on time, and [a review](review-2-lab.md) says where each of these is held.

**Test.** The crowded runs, before and after, are in [the lab's record](../lab-runs-of-version-2-1.md#crowded-tests).
