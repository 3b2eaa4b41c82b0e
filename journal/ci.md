# Running the tests side by side

`go test ./...` runs as many packages at once as there are cores, and a dozen of ours start networks of real processes.

On two cores of a machine that was busy with other work, the lab's `threshold` trial failed. It wants five members to deal
within a key window of 2 s, and four did. The lab's checker found no promise broken, since with fewer than t live that poll had to fail anyway.
Everything else in that run was five or six times slower than usual too, so we timed the fifth dealing, three times each:

| On those two cores | From the draw to the fifth dealing |
|---|---|
| the trial alone | 0.33, 0.34, 0.53 s |
| beside three other trials, as `TestTrials` runs it | 0.64, 0.95, 1.23 s |
| beside those and another package's tests (once: the failure) | over 2 s |

So `make test` runs the lab's package after the others, by itself. No test, limit or workload was changed. On 32 cores
that costs about a minute. `-p 1` would do the same, but makes every package wait for the others' polls to close, and the
others did not need it: they passed 32 at once on eight cores.

The lab's tests, and others whose polls close by the clock, fail if the machine stands still while they run. That happened
to `TestRunbook` (ballots too late) and `ledger.TestRestartInEveryStage` (a dealing too late) beside another program that
took the load average to 600, in the minute in which one `sync` of the disk took about 70 s. They are not retried, since a retry
would hide real failures too.
