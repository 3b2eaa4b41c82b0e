# Second review: what the reviewers themselves changed

By somebody who wrote none of it. It is a reading: only the piece store and one test of the ledger's client were tried.

**Found and mended.** The piece store's fix for misreads let [a torn record swallow the next piece](torn-record-swallows-a-piece.md).

**No fault found.**
- The gate's `tryWithout` only chooses whose answers are ignored, which is as safe as losing them. With 128 entries at a time, the grounds are still compared once, in the piece that reaches them.
- Spells from the seal and held-back draws use only the log's times, and do nothing in edition 1. They move no money, since every failed poll is refunded. A jam needs k replicas.
- The blob store keeps a misread blob, and its segment. `NameVoters` is bounded, is not passed on, and is taken only from a poll's own list of gateways.
- The console reads the count before it asks whether the link is revoked, so two copies that replace one link come to one number. The command does the same.

**Seen, not tested, and left.**
- After a late seal, any outage also takes half of the seal's delay from the members' fair chance. A dead member is still named, but may be spared a miss.
- A jam excuses every poll whose window it covers, also one with a dead committee. A lying leader that holds a draw back for 5 s, and for most of the time to the close, can excuse absent dealers.
- A restarted gateway now signs its release at once, and the wait for its voters is not in what it signs. So a lying leader can skip that wait. The result still warns of the restart.
- That a blob is damaged is now forgotten at a restart, until it is next read.

**Changed tests.**
- `TestADeadLedgerIsAskedSeldomAndFoundSoon` had come to cover only a returning node. It now covers both kinds.
- `FuzzScan` demands another thing, as strictly. It does not append, and so missed the bug above.
- `resend.txtar` rightly no longer expects code 4 with the ledger out, and demands a place in line instead.
- As strict as before: the stand-ins in `relay_test.go`, `TestARestartedGatewayWaitsForItsVoters` (one more case), and `InLineAtTheClose`, which tries only its preparation again.
- `seat/overload_test.go` keeps its load and limits. `TestAMemberThatIsLiveForFiveSecondsOfAnOverloadGivesItsShare` is an expected failure again, and a known issue.
