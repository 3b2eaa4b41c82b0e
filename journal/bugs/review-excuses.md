# Checks that were made easier, and what became of each

Each followed a failing run. This list is by somebody who wrote none of them. The measure is the checker of 0762436.

## The checker and the simulation

| The excuse | Now |
|---|---|
| A lone replica that was cut off could blame its members | [Out](lone-replica-blames-everybody.md). The reverse case, which [has no fix](lone-replica-outlives-everybody.md), is not excused either |
| A gateway that had restarted could say `TooLate` of a ballot that had been in its line | Out. The ballot comes with its ticket |
| `CommitteeUnreachable` passed after any fault on any node | Out. It must name more than n − t members, each under a fault of its own between the key and the seal |
| No dealing was owed after a draw in the last second (since 0762436) | Out. The ledger [no longer draws so late](election-after-a-late-draw.md) |
| A fault on a ballot's first gateway overrode "in line" | [Out](gateway-lost-its-line.md), but where only a gateway that releases falsely had the ballot by the close. Then the old rule holds, of 3 s. The promise has its old words again, without "honest", and [that case](false-release-leaves-no-mark.md) is a known miss |
| With a gateway that holds for ever, G was set to 4 s; later, the seal was due only at the close + G | Narrowed. Every G is drawn, and the seal is put off only while that gateway is live, as [SECURITY.md](../../SECURITY.md) has always said that it can be |
| A kill that never happened was logged for a replica at its gate; later `AtGate`, for up to 2 s more after a leader's loss | Narrowed. Only within 1 s of when that very replica could first pass, by the checker's own reckoning: a gate takes round trips. No other fault renews that. And a new demand bounds every stay, needed for a quorum or not: 2 s, or 5 s if a peer fails meanwhile. The stricter rules find two known issues: [an election](restart-while-another-is-down.md), and [a peer that fails](gate-waits-for-a-failed-peer.md) |
| The amount of a charge comes from the log | Right. The check that was taken out held it to a `max_charge` that the lab never names. The checker demands one charge for each poll, no less than the draw's, and balances that move by just that. The simulation demands the quote exactly |
| A restarted gateway is under its fault until there is a quorum | Right. It keeps nothing, so it can check no pass before then |
| A power cut may cut its host's history short, once | Right. The last lines were never synced |
| A gateway's release may leave a ballot in line that came by a ticket (since 0762436) | Right. Such a ballot was `TooLate` before, and the rule on receipts still holds for it |

## The documents

| What was weakened or dropped | Now |
|---|---|
| "If their gateway lasts", in place of "or the result says that voters may have been shut out" | Both are restored. The exceptions are known issues, each with a test |
| Failures "a few seconds late" on crowded machines | A known miss, and true. The checker does not excuse it |
| That `rush-7` once failed every poll, for a cause that was not found | Restored in [the known misses](../../docs/promises.md#known-misses) |
| An organiser can fill a gateway's line | [Mended](organiser-fills-the-line.md). What is left of it refuses nobody for good |
| A liar can make somebody pay twice | [Mended](newcomers-refused-transfer.md), and out of SECURITY.md |
| `survey` and `mixed-5-of-7` were repeated on a quiet host | Against the lab's rule. The second's cause is [mended](lab-rolls-back-late.md), and it has a valid run. That of `survey` was not looked for |

## Other tests

| The change | Verdict |
|---|---|
| `TestLimitsWithNobodyInLine` allowed 40 ms more with one processor | **Looser; undone.** It has the limits of 0762436 again. The miss is [a known issue](receipts-past-their-limits.md) |
| `upgrade` has 90 s in CI for its restarts, where it had 45 | **Looser in CI**, and rightly: that limit timed the machine. `make test-trials` has the old trial, unchanged. Nothing else timed one restart, so `TestLimitsOnARestart` now does, for each kind of node. It cannot see a slow reading of a disk |
| `threshold` has 6 s in CI for 2 | The same. `TestLimitsWithOneMemberTooFew` holds the 2 s |
| `siege` has no check of time in CI | The same. Its checks run in `make test-trials`, which **has not passed on this version**, for want of ten quiet cores |
| `TestRunbook` has no limit on time, and the watch tests retry `Unavailable` | Right for real processes. The simulation demands no `Unavailable` at all without a fault, and has the limits. Its drivers are [copies](../simulating-the-fixes.md), so a slow real driver shows only in the lab |
| A burst may be refused, and 80 stalls replace 400 | Right. The bound on memory demands the refusals; the test bounds the rounds that a burst takes. The stalls are in a fifth of the room |
| `TestHostileRequestsGetNamedAnswers` retries one `Overloaded` | Stricter. That answer has a name and would have passed, with the request never handled |
| `TestALiarCannotMoveTimeByASnapshot` went | Right. Snapshots are signed now, their time included: `TestAPoisonedSnapshotIsRefused` |
| Three of the operator's tests of keys went | Right. The design changed, and they became `TestSharesAreAnchoredEvenIfTheMemberRestarted`, `TestAPollOutlivesItsEpochKeys` and `TestAMemberThatLostItsKeySaysSoAndSignsNothing` |
| [The list of version 1's bugs](../bugs.md) names 21 tests that have gone | It now says so. By their names they tested a door and lanes that version 2 replaced. They were not traced one by one |
| `make test` plays 4 cases of damage of 132, no mutant, and no hand-over under load | Not loosened: they never ran there, and each takes minutes. Each has a flag |
| `TestRunbook`, `TestRealPolls`, `upgrade` and `threshold` failed now and then | [Their causes](tests-that-asserted-speed.md) were in the tests |
