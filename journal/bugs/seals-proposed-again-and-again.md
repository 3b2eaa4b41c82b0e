# Starved replicas proposed the same seals again and again

**Showed.** With half a core for `TestRunbook`'s network, each replica logged "could not seal polls" 60 to 110 times.

**Cause.** A replica proposed a seal again every 1.5 s, and the leader twice as often, until it had applied one. It did so while its last proposal was still on its way,
though consensus sends that again by itself. So a slow ledger was given up to seven copies by one replica in the 5 s for which it waits.

**Fix.** `holds.UnderWay` keeps back a poll's seal while the very same one awaits its answer. One with news goes out as before. The simulation's driver has it too.

**Cost.** None that the simulation's limits show. Each replica still proposes its own copy, since the leader may lack a release or be lying. Lapses are signed afresh at every tick
and soon grow stale, so a seal that rests on them is news each time, and is repeated as before.

Those copies are harmless. A follower sends one only if the log has lacked the seal for 1.5 s (less with a window under 6 s). The first to be applied seals the poll, and the rest change nothing, whatever holds they carry (`rules/testdata/sealing.txt`).

**Test.** `go test ./internal/node/ledger/holds -run 'TestASealIsProposedAgainOnly|OneCopyOfASeal'`. The run on half a core was not repeated.
