# After a restart, one leaver who has voted stops every move

**Found by.** A tester of [the rule on weights](shares-voted-twice.md), which causes it. It is partly mended.

**Shows.** In a weighted election a member votes, and is revoked. The program restarts. Until the close, `move` of anybody else is refused, and so is `enlarge` with the list as it was, though nobody has gained weight. Nothing is changed or lost. The program that launched the election may do both.

**Cause.** The ledger has no weights, so a program that did not see the launch cannot tell whether a list gives somebody more. It assumes so.

| Option | Verdict |
|---|---|
| Believe a list if the roll has not grown, and no link was replaced | Dropped. A heavier link needs neither |
| Let `move` pass | Dropped. Its list can give the mover the leaver's shares |
| Have the caller give the list of the launch | It would work, and is a new part of both libraries |
| **End the election's nonce with a keyed digest of its weights** | **Chosen.** The caller already gives a list, and the program can now check that it is the launch's |

**Cost.** One read of a contest's details, only where the change would have been refused.

**Still open.** If an earlier run has replaced a link, nothing says what it weighs, so the change is refused as before. So it is for any other list, for a poll that stands alone, and for an election of version 4.0.

**Test.** `TestARestartedProgramMovesAMemberOnceAVoterHasLeft`, and a case of `TestTheModuleChangesARoll`. `TestBugARestartedProgramMovesNobodyOnceAVoterHasLeftAndALinkWasReplaced` shows what is left.
