# A member could vote in two constituencies through a library

**Found by.** An independent test of version 4.0, and the rest by reading.

**Showed.** One gateway gave JavaScript an empty list of open polls. `move` then moved a member who had voted in the North, and they voted in the South too.

**Cause.** Both libraries took the roll's open polls from one gateway. Go's `Move` asked two for its guard, but not for room or sizes.

**Fix.** Both join two gateways' lists for every change. Three like cases went with it:

- A move names every open contest that the new group is not in. So it holds even if the list that it is given has the member in the new group already.
- A link in another group is refused for those who joined after the launch too.
- So it is in a program that has restarted, once it has given `enlarge` or `move` a list.

**Cost.** Every change of a roll reads two lists of open polls first.

**Test.** `TestNoLinkIsGivenInAnotherGroupThanWasListed`, `TestTheModuleChangesARoll`

## Still open

A program that has restarted, and has shown no list, gives a link in whatever group it is asked for. A link is made offline, and the ledger has no member's group until they vote. Two lists in which two members swap groups leave the same ledger, so no check in such a program can tell a wrong call from a right one.

| Option | Verdict |
|---|---|
| Give no link during an election until a list is shown | It stops a program that starts only to send a lost link again, and the list could be wrong too |
| Read the groups of those who have voted | It misses whoever has both links before they vote |
| The ledger refuses a row if its voter number has a row of another cell, in an open contest that the new cell is not in | It would mend it for every tool, but needs a new edition of the rules |

`TestBugAProgramThatHasShownNoListGivesALinkInAnotherGroup` is expected to fail.
