# A test of the heartbeats' turns failed now and then

**Showed.** `TestNoReplicaHasTwoTurnsRunningWhateverItSaysOfItsLoad` failed 17 times in 1,000.

**Cause.** Its replicas gave a status of no network, so each probe failed. A call that insists on a shunned replica probes it, and asks the next as soon as the probe has failed.
That is as it should be, and it raced with the first one's answer.

**Fix.** The replicas pass their probes. Since none now turns suspect by accident, a new case makes them so. The demand is the same.

**Cost.** None.

**Test.** `go test ./internal/net/ledgerclient -run WhateverItSaysOfItsLoad -count 1000`.
