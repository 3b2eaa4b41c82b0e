# Gateways passed on one replica's refusal, so two gateways could be one liar

**Showed.** With one lying follower, 10 of 10 full audits of an honest poll ended as unavailable, and a counted voter was told `NotFound` 11
times in 100.

**Cause.** The relay believed whichever replica it asked. So did the look-up of an operator's key, the reading of a batch and its keepers,
and a watch, which also carried a false revision on to the next replica. A poll was denied on k replicas' word, which a lying leader can
bring about.

**Fix.** All of those now take Q replicas. So do the unproved answers that clients act on: a balance, a quote, a roll, an organiser's polls
and the fates of voter numbers. A watch that finds a synced replica behind its revision begins again.

**Cost.** Each such call goes to every replica, and its caller is charged for that. With fewer than Q replicas in reach it ends as
`Unavailable`. Not timed.

**Test.** `go test ./internal/lab/liar -run TestOneFollowerIsBothOfTheTwoGateways`, `go test ./internal/node/gateway -run
'TestARefusalIsRelayed|TestWhatClientsActOn'`, and `go test ./internal/net/ledgerclient -run TestOneReplicaCannotEndAWatch`
