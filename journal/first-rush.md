# The first rush, and the baseline

## It collapsed

Every part had passed its own tests, and the ledger had taken 1,800 dealings in its own benchmark.
The first `rush` then had 2 keys of 300 after 40 seconds, on a machine that was fully busy. Replicas
reported each other unreachable, and the profile's top entries were copying and TLS, not proofs.

Two things met. The kernel shares processors out by thread, so a replica got little more than any one
of 1,500 busy operators, and dealings arrived far faster than it could take them. And the ledger's
memory budget charged a request as its body was read. So thousands of 530 KB bodies were read side by
side, the budget ran out when each was partway in, each was refused as `Overloaded`, and each was sent
again at once. Everything was bounded and every error had its name, and nothing got done.

**The fix is to wait before reading, not to refuse after.** A large request takes its place in a
bounded line, and our clients send `Expect: 100-continue`, so a body leaves its sender only when its
turn has come. The next run had all 300 keys in 14 s, and the one after in 11 s. (The line has since
been made fair between callers; see [bugs.md](bugs.md).)

We first blamed the starved replicas alone, and meant to lower the operators' priority. That would
have hidden the bug on one machine and left it for any ledger that is slower than its operators. (We tried it twice
later, and [left it out both times](pacing-draws.md).)

## The baseline

Tag `baseline` is commit `636aee5`, the first at which `rush` and `full-poll` ran to audited tallies.
These are its first runs, one each, without the workloads' faults, at the standard profile, on a
32-core machine that other work was using too. [version-1-performance.md](version-1-performance.md) has it
timed again on a quiet one.

| | `rush` | `full-poll` |
|---|---|---|
| Polls complete, with the right tally | 300 of 300 | 21 of 21 |
| Tally wait, worst | 5.34 s | 0.29 s |
| Request to key, worst | 10.9 s | 0.15 s |
| Receipt wait, p99 | 0.34 s | 0.80 s |
| Ballots acknowledged | 23,816 | 50,199 |
| CPU of all nodes, per ballot | 48 ms | 10.8 ms |
| Data kept, per ballot | 398 KB | 121 KB |
| Network, per poll | 64.5 MB | |

```shell
git checkout baseline && make build
jq 'del(.faults)' workloads/rush.json > calm.json
bin/quorumglass-lab run calm.json
```

The baseline already had what the design called for from the start: share proofs committed before the
close, and erasure-coded ballots. The audit's tests against forged archives were committed a few
commits later. A ballot's digest has changed since, so drive it with its own lab.
