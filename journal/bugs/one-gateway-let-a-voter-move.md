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

## A program that has shown no list

A program that has restarted, and has shown no list, gives a link in whatever group it is asked for. A link is made offline, and the ledger has no member's group until they vote. Two lists in which two members swap groups leave the same ledger, so no check in such a program can tell a wrong call from a right one.

**Fix.** From edition 6 a contest refuses a first ballot whose voter number has voted in another contest that its cell is not in. That is the test which a move already had to pass, so it refuses nobody whom any tool has moved.

| Option | Verdict |
|---|---|
| Give no link during an election until a list is shown | It stops a program that starts only to send a lost link again, and the list could be wrong too |
| Read the groups of those who have voted | It misses whoever has both links before they vote |
| Look only at contests that are open | A ballot that was refused with a proof could be counted once the other had closed, and a member need only wait for that |
| Bar the voter number from the second contest | It would refuse the right link too, and one that a later move gave |
| A new reason | Programs and pages of 4.0 could not read its proof, and would wait for the seal. They all end on a `Revoked` that the log shows |
| **Keep a sealed contest's voters while one that it overlapped takes rows, and exempt a pass that was raised after its end** | **Chosen** |

The libraries keep their own check. It refuses the wrong link before anybody holds it, where the ledger can only let the first of two count.

**Cost.** A contest's row costs a look-up in each other contest of its roll. A sealed contest's voters take a bit each until the last beside it is sealed, and a roll that keeps 1,024 takes no new contest. The ledger keeps eight more bytes for each raised voter number.
Once a poll has logged 256 more refusals than it has voters, such a voter hears only at its seal.

**Test.** `TestNobodyVotesInTwoConstituencies`, `TestARefusalOutlastsTheOtherContestButALaterMoveDoesNot`, `TestALinkInAnotherGroupCountsInNoSecondConstituency`

## A link that is replaced after a close

Such a link was exempt. `move` refuses that while the rest of the election is open, but `replace` cannot, and a restarted program then gave the link in any group.
To the ledger this was just a move between two elections, since it did not know which contests make one. Taking contests of one revision and close for an election would refuse rightful moves between lone contests.

**Fix.** A contest's request has three bytes of its election's nonce in [its own](only-a-file-knew-a-payment.md). Between two contests that share them, no link is exempt.

**Cost.** Two elections of one roll that are open together pass for one once in 16 million times. A member who is moved between them is then refused.

**Left.** An election that version 4.0 launched has no such mark, and one from before edition 6 has no rule at all. Only `election audit` finds a second vote there.

**Test.** `TestNoNewLinkIsExemptWithinOneElection`, `TestALinkThatIsReplacedAfterOneConstituencyHasClosedVotesInNoOther`
