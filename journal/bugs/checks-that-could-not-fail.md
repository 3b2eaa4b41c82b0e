# Some checks could not fail

**Mended,** but for the limits on time that have little to spare.

**Found by** an independent test of version 4.0, by reading.

| Showed | Fix | Test |
|---|---|---|
| `bugtest.Open` took any failure for the bug | It is given the message of the bug's own assertion. A run that fails otherwise is one of its five tries | `TestABrokenSetUpDoesNotPassForTheBug` |
| A run of `crush` passed with 650 voters whom the lab began after their close | A run does not count if one such voter was due in time to be owed a receipt, or if there are over 100, and over one in a thousand | `TestARunDoesNotCountIfItsVotersBeganAfterTheirClose` |
| A crowd put a seal off on the gateways' word | Some voter of that shard must have waited for a second in it | `TestACrowdThatPutsASealOffHadAWaitingVoter` |
| In the outside check, one voter whom the cap kept out let a gateway give up any number | It may give up as many as were kept out | a planted lie |
| CI held whole nodes to no limit on time | It has those with time to spare. [Three that are missed](whole-nodes-miss-three-limits.md) are expected failures | `lab/sim/whole/limits_test.go` |
| CI played no upgrade from a real release | It builds 4.0 from the history. A clone without that commit skips the test, and `.ci/run` says so at its end | `TestAnUpgradeFromThePreviousRelease` |
| Tests of real processes in `audit` and `client` raced a close 20 to 30 s ahead | They close an hour ahead, and close early after their receipts | the same tests |

**The expected failures.** Each of the 84 that are not heavy failed with its bug's message. In the first survey one failed because the product did not build, which would have passed for its bug.
The four heavy ones' messages were taken from their code, and not seen.

**Allowances that stay,** since [the promises](../../docs/promises.md) give them in so many words: `LedgerUnavailable` after a fault on one box of the poll's shard, and a warning on cores that were 90% busy.

**Tried.** All limits on time were to be in CI, on the repeatable runtime that `TestSweep` builds. But it does not repeat: 20 of 32 timed runs differed between two plays of one build, and four plays of seed 10 gave four traces.
So a limit that is within a tenth of what it takes could fail by chance, and those stay heavy: a surge, a leader's silence at the close, a total outage and a rolling restart. So do a paused leader and a failing peer, of which we have too few runs.

**Rejected.** To fail a run for any voter who began late. Voters are due until the last millisecond, and no timer is that exact.
