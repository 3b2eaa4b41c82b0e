# A seal that waited for tickets names gateways that had released the poll

**Showed.** In the outside check's `misuse` run, a lying gateway said that it had restarted, and listed tickets until the close + G. The result said that the honest gateways had not released the poll either.

**Found by** a tester who ran [that check](../outside-check-4.md).

**Cause.** The rules seal a poll as soon as the log has every release. So while replicas wait for tickets, they keep back all releases that the log does not have yet. If time runs out, the seal lacks those.

**Mended in part.** The result said "time ran out before these gateways had released the poll", which was false. It now says that the log had no release from them, and that this need not be their fault.

**Still open.** The seal does not show who held the poll. Nobody is charged for it, and the result rightly warns.
A gateway can release first and list tickets afterwards, and then only another's release can be kept back. And if replicas chose which to keep back, two that chose differently would seal the poll between them, over voters in line.
A cure needs a new edition of the rules, in which the wait for tickets is in the log.

**Cost.** None: only the result's words have changed.

**Test.** `TestBugTheLogLacksTheReleaseOfAGatewayThatHeldNothing`, in `internal/node/ledger/holds`, is expected to fail.

**Gone with version 2's holds.** [These tests](../old-path-tests-ledger.md) guard against the same harm.
