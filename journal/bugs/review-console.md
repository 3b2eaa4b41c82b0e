# Review: the console and the command line

**Attacked,** by reading and then by tests on real processes: voter numbers (kills, lost replies, two copies, restores, lost registers), saved payments,
launching, one of two gateways paused or down, and the hints. By hand: this version's commands on a network and a register of version 2.0.

**Found and mended.** A pass given twice: [a sorted roll](register-from-a-sorted-roll.md), [a poll with no roll](old-register-with-no-roll.md),
[a file already written](written-pass-written-again.md), [a restore](restore-forgot-replacements.md). [A second payment](edited-create-paid-twice.md).
[A voter left with no link](replacement-overtaken-unsent.md). On an old ledger, [no additions](enlargement-with-no-leaf.md) and
[a replacement that never ended](replacing-a-used-pass-on-an-old-ledger.md). With one gateway down or lying, [no launch](launch-with-one-gateway-down.md),
[no dialog](one-gateway-hid-add-a-voter.md) and [a wrong message](one-gateway-down-blamed-on-the-user.md). [A key with no folder](key-with-no-folder.md).
[The founding's seed](founding-seed-left-behind.md).

**Mended since.** Two running copies that [replace links](two-replacements-at-once.md), or [launch one draft](two-launches-at-once.md), at the same moment.

**Sound.** `poll cancel` can be repeated. By reading, so can `operator leave` and `settings submit`, and only the demo has a faucet. The earlier
suspicions are mended: `--address`, a waiting reminder's hold on the desk, a revocation resumed with a wrong clock, and an archive given up for one.

**Changed tests.** Every given test of `internal/cli` is there under its name.
- `TestConsole` only gains steps. It now also inspects the new dialog, in both colour schemes.
- `…NamesAnOptionThatNobodyPicked`, `…NeverGetsTheWarning…` and `…WaitingReminderSends…` check more than they did, and `losingReplies` checks the exit code. Stricter.
- `…FalsifiesTheSignedTurnout` only closes later. `…InviteHangs…` allows two minutes for a hang of two hours. As strict.
- `…VoteOfAnAddedVoter…` no longer reaches the desk's rereading, since a waiting reminder shuts the desk. `TestAVoterWhoIsAdoptedLateIsMarked` does.
- This review moved two tests' restores [to another desk](restore-forgot-replacements.md), and changed [the open one](old-register-with-no-roll.md). Nobody else has checked those three.

**Flakiness.** The organiser's tests passed under `-race` before this review's changes. Afterwards they and the command line's new tests passed four
times each, in four processes at once on three busy cores. With a cold cache each parallel test compiled the product for itself, which took 90 s; now
one does so first. Tests that wait for a poll's close take just over a minute, and are idle.

**Not tried.** Windows, power cuts, a console's file that version 2.0 wrote, and a ledger with replicas of both versions.
