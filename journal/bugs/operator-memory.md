# An organiser, or one replica, could take an operator's memory

**Showed.** The own gateways of 36 polls, each holding back the last byte of a call, had an operator hold 1,175 MiB. Polls that one replica
made up, with large totals, had it hold 1,028. Its unit kills it at 1 GiB.

**Cause.** Each stream had its own window and nothing bounded their sum. A seat kept whatever a replica said of its poll, proved or not.

**Fix.** All polls' own gateways share 256 MiB, and a call beyond it is refused and not kept. Of a poll with no proof a seat keeps the
stage, and at most eight fetch at once. Of a proved one it keeps only the fields that it uses, and a total, up to 256 KiB each. A standing
watch passes on each response as it comes. Made-up polls cannot keep a proved one from its seat.

**Cost.** Own gateways can be refused when the room is full, though [not for hoarders](own-gateways-hoard-the-budget.md). The network's gateways, which every poll has, are not
affected.

**Test.** `HEAVY=1` `go test ./internal/node/operator -run 'TestBug.*OperatorsMemory'`. These always run:
`TestLittleIsKeptOfOneReplicasWord`, and `TestStreamsKeepToTheirSharedBudget` in net/stream.
