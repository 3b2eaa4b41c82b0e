# `doctor` passed a dead closed shard, and a gateway's dead URL

**Found by.** An independent test of the operator's tools.

**Showed.** It exited 0 while a closed shard with open polls was off, and while voters could not reach the gateway.

**Cause.** It took every closed shard for retired, and printed the URL without calling it.

**Fix.** Each replica says which shards still need its box. `doctor` calls the URL of the gateway whose keys it is given. `/readyz` does not: a proxy that waits for it would then never open that URL.

**Cost.** None.

**Test.** `TestDoctorFindsBoxesThatAreCutOffOrStillNeeded`, `TestExamine`
