# A box checked spare shares after a member had hung up

**Found by** CI, where `TestEachPieceIsCheckedByQBoxesAndTheResultComesWithTheShares` failed by chance. In a loop it failed 18 times in about 500, and 15 times in under 300 on version 4.0.

**How it showed.** The boxes checked 7 to 10 shares where 6 were needed. It cost only processors' time.

**Cause.** A piece's turn ended with its member's call. A member hangs up once a replica shows it the piece in the log. If the box had not yet read that far, it took the poll to lack a share, and checked a spare's.

**Fix.** A piece that is on its way to the ledger keeps its turn until the box's own log settles it, for at most half a second.

**Cost.** If a member dies just then and the ledger also drops the command, a spare starts half a second later.

**Wrong guesses.** We first blamed the nearly full disk that failed another test in the same run, but this one's disks are in memory. Then a claim that was made from a stale record: checking for that left the rate as it was, so it was not kept.

**Test.** `TestNoSpareIsCheckedForAPieceWhoseMemberHasHungUp`. The test that found it is unchanged.
