# A replica that had been replaced knew of no reset

**Showed.** A replica with a keys folder from before a reset, as an offline copy is, said for good that there had been none. So did one that had taken no part.
With more than n − Q such, operators never erase the keys of lost polls. If a gateway hears only such, a new poll can get the registrar of a lost one.

**Found by** a tester of operations, by reading.

**Cause.** Only `reset apply` wrote `keys/last-reset`.

**Fix.** A replica that knows of a reset tells its peers the time. Each moves its own note on to the latest time that k of them have reached, so one that is honest vouches for it. It never moves back.

A tester broke that: replicas that were replaced one after another, as soon as each was ready, outran a note a second, and two of three that were restored together never had k peers to learn from. A lost poll's pass then voted.
So the note goes every 50 ms, and one peer's word is kept too, as a reset in 1970. That is enough for whoever picks a registrar, who believes any one replica, and too old for operators and gateways.

**What that left.** Readiness does not wait for the note. The true time is lost if fewer than k peers have it, and then operators keep lost keys, and a console may not see that the reset was recent. The runbook says to copy the file.

**Cost.** Twenty notes of 8 bytes a second between replicas, once a network has been reset. Version 2.0 ignores them.
One lying replica can make a network say for good that it has been reset, where before it could while it ran. New polls then get derived registrars, whose passes version 2.0 cannot issue.

**In version 3** the note is gone. A loss is [an era](../reset.md#version-3-vouching-and-losses-as-eras) in the log, and any peer's record of it proves itself.

**Test.** `go test ./internal/node/ledger -run 'TestAReplicaThatTookNoPartInALossRejoins|TestKeysFromBeforeALossCostNoDatabase'`
