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
| `TestBurstBeyondTheBudgetTakesTurns` | some of a burst may now be refused, by name and with a time to retry | It needed charging by declared length, which let a stalled body hold memory. The burst must still drain |
| `TestStalledCallersLeaveRoom` | 80 stalls from each address, not 400 | It has a fifth of the room, and real HTTP |
| `TestTrials` runs `upgrade` alone | it has less load beside it, which no test had asked for | Sound. It had failed because the lab itself sent ballots late, and its workload, seed and limits are the same |
| The checker: `CommitteeUnreachable` for `TooFewBallots` | allowed after any fault on the poll's nodes | A new failure. The checker does not look at whom it names; the audit does |

### As strict, or stricter

The trials `secrecy` (two more thefts), `repair`, `flood` (members have no port left to besiege), `dishonest-members` and `dishonest-gateway`. The replica's simulation: its new excuses
apply only to plots with liars. `TestSnapshots`, `TestCorruptionFoundLater`, `TestPresence`, `TestRolledBackLedgerGetsNoSecondDecryption`, and the operator's tests of keys and anchors.
The browser's `TamperedResult` lost four cases for an hour, and has them back, with three more. `TestPages/Revoked` keeps its refusal and adds one; `rolls.txtar` follows the new way of replacing a pass. The hedging tests: each renamed constant has its old value. Receipts are compared by leaf, since the signers may differ. `TestChurnReachesEveryCase` kept its limit, and its generator gained a case.

About twenty tests of the gateway went with the timers that they tested. The lane's tests cover what replaced them, but I found none that a gateway forgets
an ended poll. By reading, it does.

### The checker against the rule

It implements each clause. Where the words can be read two ways, it twice takes the [looser reading](the-rule-on-receipts.md). I judged every history by the stricter ones too.

- **The backlog** counts from the start of the outage, and not from the ballot's sending. The stricter reading changed no verdict.
- **"It must have been sent 3 s early instead"** overrides "was told that it was in line". This one matters: see the promise on receipts below.

## 2. The promises

The lab recorded each run, and its checker judged it. I then judged every history again with a script that shares no code with the checker; it takes only each poll's closing time from the lab's plan.
It caught each of five faults that I planted in a real history: a changed vote, a dropped ballot, a changed balance, a second final record, and a lost ballot that was owed.
It works the fault log out more coarsely than the checker, and does not time failures. It disagreed once, by 1 in 254 billion: my weight for one voter was rounded otherwise than the lab's.

Two workloads are my own, and nobody tuned for them: [`mixed-4-of-5`](../workloads/mixed-4-of-5.json) and [`mixed-5-of-7`](../workloads/mixed-5-of-7.json). Each has all seven kinds of question, groups and weights,
and twelve faults, most of them within a second or two of a close: leaders wiped and rolled back, all replicas or all operators down, gateways killed, wiped and cut off.

| Promised | Found |
|---|---|
| One final state | held in every run: the watch, the signed log and every replica, twice, gave one record |
| A result is the sum of the acknowledged ballots and nothing else | held in every run, digest for digest, by weight and by group. That is 303,046 receipts in 2,472 polls |
| Fewer than t members learn nothing; no single node holds the key | no share came before a seal or under a minimum, and no small group was shown. `secrecy` and the three dishonest trials pass. No record can prove this |
| With t members live a poll completes; otherwise it fails on time | **broken when the machine is starved**: see the failures below. It held otherwise |
| The fee moves once | held in every run, for every account |
| A ballot that is owed a receipt gets one | **broken in those same runs**, and held otherwise |
| None is both counted and refused; no late one is counted; each gets an answer | held in every run |
| "Whoever is in line at the close is counted" | **true of the rule, and not of the slogan.** A ballot that is in line at just one gateway, which fails within about a second of the close, is lost, and the rule excuses it: 23 of 1,080 in `gateway-at-close`, 71 on a crowded machine, and 19 of 6,215 in `mixed-4-of-5`. Each voter was told `NotCounted`. Those polls are not marked as cut short. If that gateway was killed it cannot count its line, and by docs/sealing.md the result then carries no warning |
| A node with an old or empty disk catches up before it answers; nothing confirmed is lost | held through wiped and rolled-back leaders, followers, gateways and members. No replica claimed another state, and no node panicked |
| Ballots survive three lost disks | held. Every "unavailable" audit followed four or more. `disks` wipes poll 0's whole committee; cut to 60 operators, other polls share four of those members, which explains the extra ones (3 of 20 here) |
| One lying replica takes no key, ballot or money | `dishonest-replica` passes. I added no attack of my own |
| An upgrade fails no poll; a siege costs no honest voter | `upgrade` and `siege` pass. But under siege most results could not be checked from outside until the siege ended: see below |

Not checked: README.md's figures, which were still version 1's; SECURITY.md's bounds for two or more liars; the cryptography; the page and the console; anything on many machines.

### By hand

With the real program, on a devnet of 3 replicas and 14 operators at the standard profile.

| What a user should be able to do | Seen |
|---|---|
| Check a roll with no network | yes: commas, semicolons and tabs; UTF-8 with a mark, UTF-16 and Windows-1252; headings in any order and case. A column of ages was not taken for weights |
| Have a bad roll refused, with the row and the cure | yes: an address repeated in other capitals, no header, and weights of `1,5` and `1.000` |
| Replace a pass and keep its weight; see turnout of the roll | yes; "3 of 5 voted", with a spare number. This was before replacing began to revoke |
| Know what a check established | yes. `results` and `--quick` list what they trusted. With the pieces gone, the audit said "not established", named eight signers and exited with 4. `--receipt` and `--counted` work |
| Leave without losing ballots | yes. Five holders left within 20 s, and three more were wiped. The full audit passed from the three that remained |
| Recover from a damaged disk | yes. One replica had a bit flipped in a table and in its blobs, while another was wiped: both came back. A bit flipped in one of the last three pieces was mended from others |
| Bring a network back from one copy | yes, by the runbook's reset, with two of three data folders gone. The receipt, the balance and `audit log` held |
| Get safe defaults | yes: a week's poll of 1,000 got a minimum of 50 and a window of 12 h. `found` has a least window of 10 s by its help; `devnet` allows less, and took 5 s |
| Read true claims about one replica | SECURITY.md, yes. README.md still described version 1 when I read it |
| Rely on the layout | `go test ./internal` passes |

## 3. The runs

Every run that I made is here, but for two of `race` that only tried my own change to the checker. All had 18 cores of a machine of 32, which others shared, and often two or three ran at once.
So the times say little. The last build, c0ae78a, has the final product. No run was repeated to make it pass: the repeats are on later builds, and the failures stand.
Some workloads are meant to fail polls. The load is the machine's average at the start and the end, my own nodes included.

| Run | Build | Load | Steal, % | Verdict | Polls complete | Ballots lost (owed) | Worst tally, s |
|---|---|--:|--:|---|--:|--:|--:|
| `race` | e00ff40 | 467, 454 | 0.1 | passes | 1 of 1 | 0 (0) of 12 | 0.8 |
| `orphan` | e00ff40 | 454, 403 | 0.2 | passes | 1 of 1 | 0 (0) of 12 | 8.0 |
| `threshold` | e00ff40 | 403, 305 | 0.1 | passes | 1 of 3 | 0 (0) of 24 | 0.0 |
| `repair` | e00ff40 | 305, 295 | 0.0 | passes | 1 of 1 | 0 (0) of 30 | 0.1 |
| `loss` | e00ff40 | 295, 271 | 0.0 | passes | 1 of 1 | 0 (0) of 30 | 0.1 |
| `mixed-4-of-5` | e00ff40 | 467, 238 | 0.1 | passes | 19 of 19 | 98 (0) of 6,215 | 3.7 |
| `secrecy` | e00ff40 | 271, 183 | 0.1 | passes | 2 of 2 | 0 (0) of 24 | 0.4 |
| `dishonest-members` | e00ff40 | 183, 245 | 0.1 | passes | 8 of 9 | 0 (0) of 81 | 1.2 |
| `mixed-5-of-7` | e00ff40 | 238, 268 | 0.1 | passes | 19 of 19 | 27 (0) of 6,215 | 3.7 |
| `dishonest-gateway` | e00ff40 | 245, 255 | 0.1 | passes | 2 of 2 | 0 (0) of 60 | 0.3 |
| `flood` | e00ff40 | 255, 226 | 0.1 | passes | 1 of 1 | 0 (0) of 12 | 0.1 |
| `dishonest-replica` | e00ff40 | 226, 252 | 0.1 | passes |  |  |  |
| `storm` | 206b404 † | 215, 226 | 0.2 | passes | 34 of 34 | 8 (0) of 1,315 | 1.2 |
| `disks`, cut down, on 5 of 7 | e00ff40 | 268, 281 | 0.2 | passes | 20 of 20 | 0 (0) of 5,392 | 1.0 |
| `deadlines-80` | 206b404 † | 226, 308 | 0.3 | **FAILS** | 3 of 12 | 14 (0) of 308 | 2.6 |
| `disks` | 206b404 † | 215, 285 | 0.2 | passes | 60 of 60 | 0 (0) of 6,996 | 1.7 |
| `replica-at-close` | 206b404 † | 308, 541 | 0.1 | passes | 48 of 48 | 0 (0) of 1,002 | 6.1 |
| `combiners` | 206b404 † | 285, 380 | 0.3 | passes | 20 of 21 | 5 (0) of 744 | 6.7 |
| `anchors` | 9b84e4d | 541, 378 | 0.3 | passes | 48 of 48 | 0 (0) of 3,033 | 0.4 |
| `power-cuts` | 9b84e4d | 380, 294 | 0.1 | passes | 25 of 25 | 14 (0) of 5,400 | 2.6 |
| `survey` | 9b84e4d | 378, 341 | 0.1 | passes | 15 of 15 | 4 (0) of 14,665 | 0.3 |
| `gateway-at-close` | 9b84e4d | 294, 287 | 0.1 | passes | 32 of 32 | 85 (0) of 1,080 | 3.1 |
| `backlog` | 9b84e4d | 287, 212 | 0.3 | passes | 24 of 24 | 10 (0) of 4,040 | 3.0 |
| `quiet` | 9b84e4d | 212, 156 | 0.1 | passes | 2 of 2 | 0 (0) of 5,010 | 0.2 |
| `line` | 9b84e4d | 268, 105 | 0.2 | passes | 57 of 57 | 134 (0) of 33,841 | 7.9 |
| `split-at-close` | 9b84e4d | 105, 72 | 0.4 | passes | 24 of 24 | 0 (0) of 810 | 1.1 |
| `gateways-hung` | 9b84e4d | 72, 59 | 0.4 | passes | 8 of 8 | 17 (0) of 814 | 0.3 |
| `upgrade` | 42698df | 59, 76 | 0.7 | passes | 25 of 25 | 0 (0) of 1,560 | 0.4 |
| `full-poll` | 42698df | 66, 49 | 0.5 | passes | 21 of 21 | 1 (0) of 50,714 | 0.1 |
| `rush-7` | 42698df | 49, 273 | 0.4 | **FAILS** | 0 of 300 | 2,903 (2,155) of 23,836 |  |
| `rush-leader` | 42698df | 273, 56 | 0.6 | passes | 300 of 300 | 4 (0) of 23,836 | 2.4 |
| `whale` | 42698df | 56, 46 | 0.3 | passes | 150 of 150 | 0 (0) of 2,390 | 0.1 |
| `rush-7` | 8f3aef8 | 46, 66 | 0.2 | passes | 300 of 300 | 2 (0) of 23,836 | 3.2 |
| `gateway-at-close` | ab3f21c | 56, 34 | 0.5 | passes | 32 of 32 | 42 (0) of 1,080 | 1.5 |
| `deadlines-80` | ab3f21c | 56, 20 | 0.3 | passes | 3 of 12 | 11 (0) of 308 | 1.8 |
| `siege` | ab3f21c | 12, 83 | 0.5 | passes | 10 of 10 | 0 (0) of 3,420 | 27.9 |
| `rush-tight` | c0ae78a | 115, 134 | 0.4 | **FAILS** | 300 of 300 | 945 (543) of 23,836 | 19.2 |
| `rush-20` | c0ae78a | 134, 35 | 0.6 | passes | 300 of 300 | 5 (0) of 23,836 | 4.0 |
| `race` | c0ae78a | 38, 33 | 3.6 | passes | 1 of 1 | 0 (0) of 12 | 3.0 |
| `dishonest-replica` | c0ae78a | 33, 20 | 1.3 | passes |  |  |  |
| `deadlines-80` | c0ae78a | 38, 20 | 1.8 | passes | 3 of 12 | 14 (0) of 308 | 1.8 |
| `combiners` | c0ae78a | 38, 21 | 2.8 | passes | 20 of 21 | 4 (0) of 744 | 0.2 |
| `storm` | c0ae78a | 20, 18 | 3.4 | passes | 34 of 34 | 5 (0) of 1,315 | 1.3 |
| `mixed-4-of-5`, another seed | c0ae78a | 20, 17 | 2.4 | passes | 19 of 19 | 34 (0) of 6,215 | 3.7 |
| `power-cuts` | c0ae78a | 18, 14 | 0.5 | passes | 25 of 25 | 10 (0) of 5,400 | 1.2 |
| `mixed-5-of-7`, another seed | c0ae78a | 17, 15 | 0.8 | passes | 19 of 19 | 26 (0) of 6,215 | 3.3 |
| `gateway-at-close` | c0ae78a | 14, 14 | 1.1 | passes | 32 of 32 | 42 (0) of 1,080 | 1.5 |
| `disks` | c0ae78a | 21, 16 | 0.7 | passes | 60 of 60 | 0 (0) of 6,996 | 0.3 |
| `siege` | c0ae78a | 16, 24 | 0.4 | passes | 10 of 10 | 0 (0) of 3,420 | 25.4 |

Not run: `rush`, `rush-80`, `deadlines-200`, `gateway-dies`, `smoke` and the soak. `rush-7` was not run on the last build.

### The failures

None gave a wrong answer, lost an acknowledged ballot or moved a fee wrongly, and every audit in them passed. I mended none of them.

- **`rush-tight` fails on the last build.** It lost 543 ballots that were owed a receipt, and 80 polls were cut short. Others were using its cores too, but it also [fails on a quiet machine](speed-after-sealing.md).
  Six cores are too few.
- **`rush-7` collapsed: all 300 polls failed, with no share given.** Two replicas were down, so all five others had to answer. The 18 cores were full, and the run got about eight of them. The replicas lost touch with each
  other for some 20 s, the seals came only at the close + G, and 1,902 operators reported that they were not ready. It passed on 8f3aef8, which redials less, but the machine was quiet by then.
  **So it is not known that the collapse is mended**, and I did not find what kept it going. Assume that a starved network with no replica to spare can fail every poll that is closing.
- **`deadlines-80` missed a limit by 0.04 s** at a load of over 200. Its replicas took 1.2 s to read their folders, where on a quieter machine one took 0.13 s. It passed on two later builds.

### Passed, and worth knowing

- **A siege keeps results from being checked.** In the first run every poll was published within 0.1 s of its close, but seven of the ten were verified from outside only at 124 to 125 s, just after the attack stopped.
  So the 28 s is how long the siege had left, and may be no bound. All ten observers share one address. The trial does not judge this. The second run was the same, seven of ten at 123 s. Receipts did not suffer in it: 0.246 s at p99, against 0.245.
- With 2,000 operators the last key took 7 s in `rush-leader`, 12 s in `rush-7` and 19 s in `rush-20`.

## The check of the final build

Made by somebody else again, who wrote none of it. Build A is d461799. Two fixes followed while I ran: B (3724189) has the seat's shorter pause, and C (6278ee2) the cure for unread watches too.

### The promises

The list is that of part 2, and no document has added to it. The lab's checker judged every record. So did a new script of mine, which shares no code with it and takes only the closing times from the lab's plan.
It caught all six faults that I planted: a changed vote, an owed ballot lost, a swapped digest, a changed balance, a second final record and an early share. It is coarser about faults and deadlines,
and cannot add up Borda or ties, so `kinds` had only the checker. It disagreed only on `survey`, by 1 in one poll: the lab rounds one weight to 999,999,999, and I to a billion.

| Promised | Found, in 7,114 polls and 417,948 receipts |
|---|---|
| One final state; the right sum; the fee moves once | held in every run |
| No share before the seal or under the minimum; no small group is shown | held. `secrecy` and the three dishonest trials pass |
| A poll completes with t members, or fails by name and on time | held |
| An owed ballot gets a receipt; none is both counted and refused; each gets an answer | held. **`rush-tight` now passes**, three times of three, though its last tally takes 7 to 9 s |
| "Whoever is in line at the close is counted" | still true only of the rule. In `gateway-at-close`, 42 of 1,080 were in line and lost on crowded cores, and 17 on quiet ones. Each was told |
| Ballots survive three lost disks | held. Every "unavailable" audit came after more than three were wiped, dead or dishonest |
| Nothing leaks | the soak passes. A gateway's heap came nearest, at 3,477 of 4,096 bytes a poll |
| Strangers cannot use up what others need | **broken on A by unread watches**, and mended in C |

Not checked: the cryptography, the page, the console, many machines, README.md's figures, and two or more liars beyond the trial. The soak ran only on A. `rush`, `rush-80` and `full-poll` were left to others.
`rush-7` passed on 16 cores, so its collapse on a starved machine was not tried again.

### The runs

All are here, but for the one with a wider window that is told below. Two or three ran at once, on different cores. Others also used the cores of the small runs for the first six minutes.
Some workloads are meant to fail polls. A p99 of "none" means that over 1% of the ballots got no receipt.

| Run | Build | Verdict | Polls complete | Ballots lost | Owed | Worst tally, s | Receipt p99, s | Cores | Steal, % |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| `gateway-at-close` | A | passes | 32 of 32 | 62 of 1,080 | 0 | 2.0 | 1.01 | 4 | 0.0 |
| `line` | A | passes | 57 of 57 | 1 of 33,841 | 0 | 7.7 | 8.77 | 16 | 0.0 |
| `soak` | A | passes | 2,837 of 3,000 | 383 of 23,967 | 0 | 9.1 | none | 4 | 0.0 |
| `replica-at-close` | A | passes | 48 of 48 | 0 of 1,002 | 0 | 2.2 | 0.89 | 4 | 0.0 |
| `split-at-close` | A | passes | 24 of 24 | 0 of 810 | 0 | 1.0 | 0.94 | 4 | 0.0 |
| `gateways-hung` | A | passes | 8 of 8 | 16 of 814 | 0 | 0.3 | 1.44 | 4 | 0.0 |
| `rush-follower` | A | passes | 240 of 240 | 47 of 4,970 | 0 | 2.0 | 0.71 | 16 | 0.0 |
| `deadlines-80` | A | passes | 3 of 12 | 25 of 308 | 0 | 1.9 | none | 4 | 0.0 |
| `power-cuts` | A | passes | 25 of 25 | 9 of 5,400 | 0 | 7.8 | 13.37 | 4 | 0.0 |
| `survey` | A | **does not count** | 15 of 15 | 1 of 14,665 | 0 | 0.3 | 7.28 | 4 | 0.0 |
| `rush-tight` | A | passes | 300 of 300 | 18 of 23,836 | 0 | 7.3 | 7.10 | 6, of 16 | 0.0 |
| `upgrade` | A | passes | 25 of 25 | 0 of 1,560 | 0 | 0.1 | 0.30 | 4 | 0.0 |
| `dishonest-replica` | A | passes | | | | | | 4 | 0.0 |
| `rush-7` | A | passes | 300 of 300 | 1 of 23,836 | 0 | 2.4 | 0.80 | 16 | 0.0 |
| `mixed-5-of-7` | A | **does not count** | 19 of 19 | 38 of 6,215 | 0 | 3.5 | 6.15 | 4 | 0.0 |
| `kinds` | A | passes | 12 of 12 | 0 of 9,000 | 0 | 0.1 | 0.28 | 4 | 0.0 |
| `storm` | A | passes | 34 of 34 | 5 of 1,315 | 0 | 0.9 | 1.44 | 16 | 0.0 |
| `disks` | A | passes | 60 of 60 | 0 of 6,996 | 0 | 0.3 | 3.05 | 16 | 0.0 |
| `combiners` | A | passes | 20 of 21 | 5 of 744 | 0 | 0.2 | 0.28 | 4 | 0.0 |
| `anchors` | A | passes | 48 of 48 | 0 of 3,033 | 0 | 0.5 | 1.03 | 4 | 0.0 |
| `gateway-dies` | A | passes | 1 of 1 | 2 of 32,768 | 0 | 0.1 | 0.30 | 16 | 0.0 |
| `backlog` | A | passes | 24 of 24 | 7 of 4,040 | 0 | 1.4 | 6.42 | 4 | 0.0 |
| `siege` | A | passes | 10 of 10 | 0 of 3,420 | 0 | 0.1 | 0.24 | 16 | 0.0 |
| `survey`, again | A | passes | 15 of 15 | 1 of 14,665 | 0 | 0.5 | 1.30 | 4 | 0.0 |
| `mixed-5-of-7`, again | A | passes | 19 of 19 | 31 of 6,215 | 0 | 3.6 | 6.36 | 4 | 0.0 |
| `deadlines-200` | A | passes | 3 of 12 | 26 of 308 | 0 | 3.4 | none | 4 | 0.0 |
| `rush-leader` | A | passes | 300 of 300 | 2 of 23,836 | 0 | 1.8 | 0.37 | 16 | 0.0 |
| `mixed-4-of-5` | A | passes | 19 of 19 | 106 of 6,215 | 0 | 3.7 | 3.91 | 4 | 0.0 |
| `quiet` | A | passes | 2 of 2 | 0 of 5,010 | 0 | 0.1 | 0.41 | 4 | 0.0 |
| `whale` | A | passes | 150 of 150 | 0 of 2,390 | 0 | 0.1 | 0.24 | 16 | 0.0 |
| `rush-20` | A | passes | 300 of 300 | 1 of 23,836 | 0 | 4.9 | 2.29 | 16 | 0.0 |
| unread watches | A | passes, but see below | 240 of 240 | 1 of 4,970 | 0 | 5.0 | 3.23 | 4 | 0.0 |
| `rush-tight`, again | A | passes | 300 of 300 | 9 of 23,836 | 0 | 8.6 | 7.26 | 6, of 16 | 0.0 |
| `secrecy` | A | passes | 2 of 2 | 0 of 24 | 0 | 0.2 | 0.21 | 4 | 0.0 |
| `rush-80` on 4 of 5, a follower paused | A | passes | 300 of 300 | 44 of 23,836 | 0 | 4.0 | 1.53 | 16 | 0.0 |
| `dishonest-members` | A | passes | 8 of 9 | 0 of 81 | 0 | 1.0 | 0.40 | 4 | 0.0 |
| `dishonest-gateway` | A | passes | 2 of 2 | 0 of 60 | 0 | 0.1 | 1.08 | 4 | 0.0 |
| `dishonest-replica` | B | passes | | | | | | 4 | 0.0 |
| `replica-at-close` | B | passes | 48 of 48 | 0 of 1,002 | 0 | 2.2 | 0.91 | 4 | 0.0 |
| `split-at-close` | B | passes | 24 of 24 | 0 of 810 | 0 | 1.0 | 0.94 | 4 | 0.0 |
| `disks` | B | passes | 60 of 60 | 0 of 6,996 | 0 | 0.4 | 5.83 | 4 | 0.0 |
| `gateway-at-close` | B | passes | 32 of 32 | 30 of 1,080 | 0 | 1.5 | 0.84 | 4 | 0.0 |
| `deadlines-80` | B | passes | 3 of 12 | 14 of 308 | 0 | 1.9 | none | 4 | 0.0 |
| `rush-tight` | B | passes | 300 of 300 | 6 of 23,836 | 0 | 7.9 | 7.94 | 6, of 16 | 0.0 |
| `mixed-5-of-7` | B | passes | 19 of 19 | 43 of 6,215 | 0 | 3.7 | 6.31 | 4 | 0.0 |
| `upgrade` | B | passes | 25 of 25 | 0 of 1,560 | 0 | 0.2 | 0.31 | 4 | 0.0 |
| `power-cuts` | B | passes | 25 of 25 | 10 of 5,400 | 0 | 1.2 | 6.35 | 4 | 0.0 |
| `rush-leader` | B | passes | 300 of 300 | 4 of 23,836 | 0 | 2.0 | 0.35 | 16 | 0.0 |
| `storm` | B | passes | 34 of 34 | 4 of 1,315 | 0 | 1.3 | 1.51 | 16 | 0.0 |
| unread watches | C | passes | 240 of 240 | 8 of 4,970 | 0 | 1.6 | 0.60 | 4 | 0.0 |
| `siege` | C | passes | 10 of 10 | 0 of 3,420 | 0 | 0.1 | 0.24 | 16 | 0.0 |

Two runs did not count, since the lab itself was late on four full cores: in `survey` it sent 1,985 ballots over 5 s late, and in `mixed-5-of-7` a rollback came 1.66 s late. Neither broke a promise, and
each was repeated once. The second `rush-tight` was planned before the first.

[`rush-follower`](../workloads/rush-follower.json) is my own, and nobody tuned for it. It closes 48 polls at a time at 80 ms, so that the replicas share out the shares. The worst tally took 1.3 s with no fault, with a follower
killed at the close, and with one paused 7 s before. It took 2.0 s with one paused or split at the close.

In `rush-20`, at 11 of 20, operators kept **48 KB for each ballot**, counting all that is in their data folders. At 6 of 10 they kept 67 to 71 KB.

### What reading found

I read `line/room.go` and nine late changes to the nodes, and saw no way to a wrong answer or to growth without bound.

- **Unread watches silenced honest ones.** Beside `rush-follower`'s polls, on 60 operators with no delay or fault, I opened 60 detailed watches at a gateway and read none. An honest watch there heard nothing for 53.7 s; with two, or none,
  2.2 s at most. A scratch build with a window of 1 GiB had no silence, which showed [the cause](breaking-the-limits.md#watches-that-nobody-reads). On C the longest was 2.2 s. `siege` times no honest watch, so it saw none of this.
- **A member can still sleep through its window, if a replica lies.** B shortens only a pause that begins after the close. In the seat's own harness, refusals from 30 s before the close put the next fetch 21 s after it, in a window of 20 s.
  The member's watch must be kept silent too. Promise 4 does not cover a liar. It was not mended in C. (Added by its author: mended afterwards as the reviewer suggested, with that case as the test. Nobody else has read that change.)
- **A slow or lying peer can hold the log at 16 times its size**, which is 4 GiB of disk by default. docs/ledger.md did not say so, and now does.
- A liar's word that there is a rush, or none, only changes which replica is asked first. `hedge.Expire` waits for 16 steps at most. A leader that hears all keeps the lead only where no other could do better.
- A member no longer drops news of a poll that does not name it. A liar could forge the name before, and the seats are bounded and end without a proof.

### After the last fix

A third reviewer ran fifteen on the build with the seat's second cure, once each, and judged the histories with the script above too. This is their report, written down by the author.
No promise was broken and no owed ballot lost. `line`, `rush-tight`, `storm`, `rush-follower`, `rush-7`, `disks`, `power-cuts`, `dishonest-replica`, `upgrade`, `replica-at-close`, `split-at-close`,
`deadlines-80`, `gateway-at-close` and `combiners` pass. `rush-tight` lost 95 that were not owed, with a tally of 6.3 s. **`mixed-5-of-7` did not count**, since the lab's first rollback came 3.8 s late; it was not repeated.

The changed test is as strict. Of 401 times at which refusals might begin, none now has a voting seat sleep through its window, where 258 did. **A seat that has never had proof of its poll's key still can**, in 259.
That takes a replica that lies for the whole of the voting, and a silent watch.
