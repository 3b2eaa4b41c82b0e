# A floor file from an earlier reset made a plan say that nothing was lost

**Showed.** The runbook plans with `floor-*.json`. A file from the last reset was still there, for a replica that was now gone. The plan counted it as on the copy, and a
cosigned payment was lost without `--accept-loss`.

**Cause.** A report was good for ever, and only a replica that is still there checks its own.

**Fix.** Each report now carries what its replica knows of the others': the reports that earlier plans used, which needs no clock, and when it last started, for a reset
that was begun and given up. A plan is refused if it holds a report that was used, is older than such a start, or is a day older than another. For a keeper who alone writes a
report and runs on, see [the second part](floor-of-a-replica-that-ran-on.md).

**Cost.** Two small files in the keys folder. A keeper who reported before another replica's last start must report again.

**In version 3** the notes are gone. [The gate counts](../reset.md#version-3-vouching-and-losses-as-eras) only replicas that have checked their own floors, so an old report leaves the network waiting.

**Test.** `go test ./internal/node/ledger -run 'TestAnOldReportHidesNoLoss|TestAPlanFromBeforeARefusalIsNotApplied'`
