# Second review: the lab, the tests that it changed, and the heartbeats' rota

**Found and mended.** A liar could [still have every heartbeat](liar-has-two-heartbeats-running.md), by what it said of its load. The dense polls' test had been given a long keepalive to get round
[a bug](slow-watch-starts-over.md). Seals were [proposed again](seals-proposed-again-and-again.md) while on their way. The gate's chunk retries had been mended: their test fails with the doubling taken out.

| Changed test | Verdict |
|---|---|
| `upgrade` | Not sound: a run that failed was played again, with longer polls and a third of the load. It is now played once. Its 24 short polls are as they were, and 15 more keep up the load until 90 s, so CI bounds no restart's speed. The simulation does (`TestLimitsInARollingRestart`), and `TestWhenAReplicaSigns` allows the edition no wait |
| `threshold` | Looser: nothing in CI had five members of eleven do their part in 2 s. `TestLimitsWithOneMemberTooFew` now does, for dealings and for shares, in the simulation. What only real processes add is left to the run with 6 s, and to `make test-trials` |
| `TestRunbook` | The five minutes and the longer poll only bound a hang. The pause in the load was looser: it would let in a blank replica that can never catch up while writes go on. `TestABlankReplicaCopiesALongLogInTimeWhileWritesGoOn` now gives that 0.5 s in the core |
| dense polls | The long keepalive is gone. Its 20 s bounded a watch that never recovers, and the resumed watch shows that with no wait |
| the long outage, and the liar's empty entries | The bug was "never", so 45 s and 20 s bounded a hang. The size of a chunk had no exact test, and has one: `TestAChunkHoldsAsManyEmptyEntriesAsTicks` |
| history resumes | As strict. The minute bounded a hang, the turns are bounded, and what is asked for is checked as before |
| the act `split` | As strict. The audit's second sentence names the liar as firmly as its first. Only the last controls followed the fork, and they are still played |
| `faults`, `usage`, the siege's memory | As strict |

**Runs.** The whole of `dishonest-replica` passed at the toy profile on 44ea669. With these fixes three casts passed, and the fourth failed by the reviewer's own slip, which had put the last controls after the fork again. With that undone, it passed on 141b804.
A draft of `upgrade` that played all its short polls twice failed once, beside six processes of tests on its four cores: a key took 11.6 s, and a poll had too few ballots.
No promise was broken. The added polls therefore have 25 s each; the old ones can still have as little as 8.

**Not tried.** The raids, the whole siege, and a rollback of real replicas; the marks on files were only read. `TestRunbook` on half a core.
