# A member can have a second pass that no register or console sees

**Mended [in version 3](#in-version-3).**

**Showed.** In three tests. Each pass is counted once, but one member has two.

1. A reset with loss takes back a revocation. The old link votes again, and so does the new one. The test sets the console's record as such a reset leaves it; it resets no network.
   The tester x-last also showed on real processes that if another copy then replaces the same link for a new address, the first takes that revocation for its own, and adds the address again.
2. Two copies of a console are in use at once. One adds an address after the other has checked it, and before that has moved a voter to it. Both links vote. By reading, registers do the same.
3. In a poll that began with no roll, an old copy of the register issues a pass to an address that the latest has given one.

**Found by** reading the fix of [a missed replacement](missed-replacement-gave-a-second-pass.md).

**Cause.** The network knows numbers, and no addresses. (1) Nothing makes a lost revocation again. Nor does the network then count the new number as used, so another copy can give it out too.
(2) A revocation is made whatever the roll has become since the check. (3) The network does not count such a poll's numbers, so no register can show that it is the latest.

**Fix.** None was tried: they were seen in the last hour of the round. (1) A register or console could revoke again what it has replaced and the log lacks, though the old pass may vote first.
(2) A revocation could name the size of the roll that it expects, which changes the ledger's rules. (3) Missed revocations could be asked about as in other polls, but missed additions leave no trace.

**Cost.** None. Use one copy, the latest. After a reset with loss, hold a poll again if passes were replaced in the lost time and its result could turn on them.

## Needless questions

The tester x-last found both on real processes, after the last change to the product. No fix was tried.

- After a reset has lost a replacement, the console's next addition skips the number that the replacement had used, and so enlarges the roll by two. It then asks who the other voter is. Naming a made-up one lets it go on.
- A console that version 2.0 left with a link replaced twice asks about it after each addition, since its status compares the voters with the roll as it was witnessed before that addition.

## In version 3

Rolls on the ledger mend (2) and (3) in new polls, and a reset with loss now fails every open poll, which ends (1). Polls that were open at the upgrade keep version 2's writes.

**(2) is mended there too, with no new rule.** Whoever gives a link to a new address counts again after the write, and before making the link. Of two copies at once, at least one then sees the other.
It keeps its number, and waits to be told where the other's links went. If the address has one, it gives up.

| Option | |
|---|---|
| Check again just before the write | Only narrows the race |
| Give up whenever another copy came first | The old link is revoked by then, and most such races concern different people |
| Wait to be told | **Chosen** |

That costs one more count of the roll for each new address. An addition that is given up has still enlarged the roll, so the console then asks who that voter is.

**(3) was thought to have no fix in a carried poll.** Version 2 logs nothing when such a poll's pass is issued, so an old copy and the latest see the same network. Logging additions from now on would need a new rule, and would miss those made before the upgrade.
That overlooked `--first`, which must be above every pass that was made. An old copy is thus asked to skip numbers, and the latest is not. A store that is asked for any but its own next number now gives none to a new name or address, until `--different-people`.
An organiser who leaves gaps on purpose needs that flag too. A `--first` that is too low still repeats a pass, [as before](old-register-with-no-roll.md).

The second needless question is mended: a store that knows more voters than were last witnessed lacks none.

**Test.** `go test ./internal/organiser ./internal/cli -run 'WaitsToBeTold|OvertakenIssuesNothing|TestBugAnUpgradedDesk'`. For (3), `TestAnOldStoreOfACarriedPollWithNoRollGivesNoSecondPass`.
