# A plan trusted the floor of a replica that had run on, and said that nothing was lost

**Showed.** One keeper of three wrote a floor, started again, and signed a payment while the first replica was down. The two that had signed it were then lost.
A plan from the first replica's copy, with that floor, said `Nothing that was confirmed is lost`.

**Cause.** A floor was seen to be old only by an earlier reset, by another replica's start, or after a day. None of those had happened.

**Fix.** A replica keeps the signatures of the reports that it has written, and tells them to its peers from the moment that it starts. Each peer notes them in its keys
folder and repeats them in its own report, and a plan that holds one is refused. No clock is involved. To pass the gate a replica must talk to a majority of the others, or to
all that are not barred, and a plan has Q - 1 others, so one of them has heard it.

**Cost.** Two small files in the keys folder. A replica that has ever written a floor sends its peers 64 bytes a second for each, up to 64 of them.
The note is written beside the gate and not before it. So it is missed if every witness in the plan died within moments of that start, runs version 2.0, or has restored keys.
The checks by the clock still apply then.

**In version 3** the notes are gone. [The gate counts](../reset.md#version-3-vouching-and-losses-as-eras) only replicas that have checked their own floors, so an old report leaves the network waiting.

**Test.** `go test ./internal/node/ledger -run 'TestAnOldReportHidesNoLoss|TestAPlanFromBeforeARefusalIsNotApplied'`
