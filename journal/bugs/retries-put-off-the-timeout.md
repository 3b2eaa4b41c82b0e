# Commands outran their timeout

**Showed.** With too few signers, `results --timeout 8s` was still running after 304 s. With `--timeout 2s` on such a network, `results` took 12 s, `poll invite`, `poll remind` and `poll voters` 15 s, and `audit log` was stopped after 45 s.

**Cause.** A download gets more time while bytes come, and each retry fetched the poll's record again before it was refused. The three `poll` commands had the console's patience, and `audit log` no limit.

**Fix.** A retry's bytes count only beyond the furthest that an earlier attempt at that gateway reached. The time runs from the last progress, where it was checked once a period and so could double. The other commands pass their timeout on.

**Cost.** With one gateway on a slow link, a download that breaks off has one timeout to get back to where it was. An audit and an export still have the timeout for each part, since they go on to the parts that can be had: 6 s in all here. A ballot that is in line is still waited for.

**Test.** `TestRetriesDoNotPutOffAStallTimeout` in `net/client`, on simulated time. `TestEveryCommandKeepsItsTimeoutWithTooFewSigners` in `cli` runs them all, and fails for a new command that it does not run. It allows 45 s, as a test of real processes asserts no speed, and so would not see the 15 s come back.

## Gateways that fall silent during an audit

**Showed.** Each part then waited for the whole timeout. With three ballots and a timeout of 20 s, an audit and an export took 60 s, and a quick audit 100 s. A larger poll has more parts.

**Wrong guess:** that `results`, `audit` and `export` take twice their timeout with too few signers, since they took 5 s with one of 2 s. That time is added, and does not grow with the timeout: it runs from the last bytes that came. With 20 s they take 20 to 25 s, and with 60 s, 60 to 66 s.

| Option | |
|---|---|
| One timeout for the whole audit | One part that a liar holds back would cost an archive all those after it |
| Ask whether the gateways answer, once a part has timed out | Two timeouts |
| Ask that halfway through a part's time, and wait for no more parts if neither comes | **Chosen.** All three take 20.2 s |

**Left.** Gateways that go on answering, and hold back several parts, still cost a timeout for each, [until later](held-parts-cost-a-timeout-each.md).

**Test.** `TestReadersOfAPollWaitOneTimeoutInAll` in `audit`, on simulated time, which gave these figures but for the 5 s.
