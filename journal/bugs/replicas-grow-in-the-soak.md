# Replicas grow faster than the soak allows

**Showed.** In the one soak of c24ab9dc, with seed 208368124. It broke no promise. But a replica's folders rose by 136 KiB a poll, where 100 are allowed, and its live heap by 4.2 KiB, where 4 are. Gateways and operators were level.

**Found by** the last runs, in the round's last half hour.

**Causes.** A released blob's wait began again at each restart ([mended](../dropping-history.md#blobs)). On the new path, gateways and boxes also kept ended polls' keys until caches of up to 384 MiB were full. Those now go a minute after their last use.

One soak each with that seed, on four shared cores. The figures are bytes for each poll.

| | 199a8bb1, with the first mend | 9f6621f8, with both | Limit |
|---|--:|--:|--:|
| A replica's heap | 33,422 | 656 | 4,096 |
| A gateway's heap | 68,808 | 776 | 4,096 |
| A replica's disk | 114,810 | 95,534 | 102,400 |

Nothing between the two should have made the disk smaller, so **its pass is within the noise**.

**Both runs failed the checker.** The first dropped history, so the lab could not list expired polls' ballots; the lab now keeps it.
In the second, all three replicas were killed 15 s after one had come back wiped. They took 6.7 s from their start to serve, which lost 38 owed ballots and failed polls. That was [a gate copying expired blobs](gate-copies-expired-blobs.md).

**Test.** `HEAVY=1 STRICT=1 go test -timeout 1h ./cmd/quorumglass-lab -run TestASlowRestartLosesVotersInTheSoak` plays that soak.
