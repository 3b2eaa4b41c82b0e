# The check of version 2

Made by somebody who wrote none of version 2. It has three parts: whether the tests that changed are as strict as before, whether the promises
hold in a record of what clients sent and got, and a run of the workloads and trials.

## 1. Tests that changed

I read the diff from f12dae1 of the lab, its checker, and the tests of the nodes, the clients and `deploy`, and the removed lines of the rules' and the audit's tests. I also
listed every test function that has gone. I did not compare the cryptography's rewritten tests, or the browser's, line by line. No workload
that version 1 had has changed by a byte, and the new ones equal their specifications.

### Simply loosened, and now restored

I wrote these, so they have had no second reader.

| Test | What had been lost | Now |
|---|---|---|
| The checker, on charges | It had demanded exactly one draw charge. It then took any charges that the log showed, so a request that was charged twice passed | One charge for each poll, with a planted history. **The amount is still the log's word**, above the draw charge: only the rules' tests hold it to the price |
| `store.FuzzReceiveSnapshot` | that a snapshot older than the one asked for is refused | `snapshot.TestASnapshotThatIsTooOldOrCutShortIsRefused` |
| `admission.TestARequestThatIsGivenUpAtTheDoorCostsNothing` | went with its package, and had no successor | `limit.TestARequestThatIsGivenUpLeavesTheQueue` |

My first version of the first one was wrong. It took the request's `max_charge` for a quote, and the lab's requests have none. I landed it having run only
planted histories and the simulation, so for two minutes every run failed on a false violation. The runs marked † below had that checker, and I set those violations aside.

### Looser, for a reason

| Test | How it is looser | The reason, and what is left |
|---|---|---|
| The rule on receipts | owes nothing where faults left no chance | A change of promise, and far stricter elsewhere. See below |
| `TestRunbook` | no limit on idle time; and 5 of 7 replicas, with three disks lost, for 3 of 5 with two | Limits on time were to move to the simulation. There the numbers are stricter (0.9 s for 7.5 s), but **its drivers are its own**, so a needless sleep in a real driver now fails no test in CI. I put the old limits and witnesses back in a copy, and ran them once: they all pass, the outage with 4.8 s to spare. So the change hid no failure. |
| The ledger's tests of watches and hostile requests | any `Unavailable` is retried, where only one after a stall was | The same. One stream must still last 8 s, and a handler that always fails still fails. A real hub that now and then drops a stream would pass |
| `TestCertify` | a cancelled poll's batch may get `Unavailable`, not only a named refusal | The member closes its stream. It still must not sign |
| `TestAnEntryOfLaterRulesIsNotApplied` | removed | It asserted that one replica could halt the others. The forged commands' test and the `upgrade` trial replace it |
| `TestARecordOfALaterVersionIsLeftAlone` | a later format must take another file name | Two flipped bits gave the same bytes, and that file was never mended |
| The checker: `TooLate` from a gateway that restarted; a lone replica that is cut off | two excuses | Both are narrow and sound. The first loosens a check that version 1 never had, and no workload has a lone replica |
| The checker: `CommitteeUnreachable` for `TooFewBallots` | allowed after any fault on the poll's nodes | A new failure. The checker does not look at whom it names; the audit does |

### As strict, or stricter

The trials `secrecy` (two more thefts), `repair`, `flood` (members have no port left to besiege), `dishonest-members` and `dishonest-gateway`. The replica's simulation: its new excuses
apply only to plots with liars. `TestSnapshots`, `TestCorruptionFoundLater`, `TestPresence`, `TestRolledBackLedgerGetsNoSecondDecryption`, and the operator's tests of keys and anchors.
The hedging tests: each renamed constant has its old value. Receipts are compared by leaf, since the signers may differ. `TestChurnReachesEveryCase` kept its limit, and its generator gained a case.

About twenty tests of the gateway went with the timers that they tested. The lane's tests cover what replaced them, but for two things: nothing now tests that a gateway forgets
an ended poll (it does, by reading; the soak would show a leak), or that a request waiting at a stopping replica gets 503.

### The checker against the rule

It implements each clause. Where the words can be read two ways, it twice takes the [looser reading](the-rule-on-receipts.md). I judged every history by the stricter ones too.

- **The backlog** counts from the start of the outage, and not from the ballot's sending. The stricter reading changed no verdict.
- **"It must have been sent 3 s early instead"** overrides "was told that it was in line". This one matters: see the promise on receipts below.
