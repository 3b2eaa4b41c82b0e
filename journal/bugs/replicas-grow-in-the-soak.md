# Replicas grow faster than the soak allows (open)

**Showed.** In the one soak of c24ab9dc, with seed 208368124. It broke no promise. But a replica's folders rose by 136 KiB a poll, where 100 are allowed, and its live heap by 4.2 KiB, where 4 are. Gateways and operators were level.

**Found by** the last runs, in the round's last half hour.

**Cause.** Not found. An unused blob now stays for ten and a half minutes, so the folders may still have been filling when the soak began to measure. A leak has not been ruled out.

**Fix.** None was tried. The soak's limits are as they were.

**Cost.** None.

**Test.** `HEAVY=1 STRICT=1 go test -timeout 1h ./cmd/quorumglass-lab -run TestBugReplicasGrowTooFastInTheSoak` plays that soak, and is expected to fail. The soak was run by its command; this test has not been run.
