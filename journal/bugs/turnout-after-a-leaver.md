# Turnout was wrong once anybody had left a standing roll

- **Found by** independent tests of plain use and of the pages.
- **How it showed.** Two of six were removed and put back, and turnout was of 8. A finished motion lost a voter who left later, and listed a later newcomer as absent. In public, 12 of 12 was 12 of 13, and a poll in which all had voted was said to have turned others away.
- **Cause.** The store had only the present members, and showed the room that a poll had given out as its voters. The ledger could not tell a leaver from a replaced link.
- **Fix.** The store keeps what each member was before each change. A poll's voters are those who had a link while it was open. A leaver's generation is marked, and edition 4 counts those in each poll's record. [The design](../changing-a-roll.md) has the options.
- **Cost.** One small row for each change of a member. Changes from before version 3.1 have none, so those polls keep their figures, and list a leaver with weight 1. The log shows which numbers have left.
- **Test.** `TestOnePersonIsOneVoterInAnyOrder`, `TestAMotionsListStandsThoughVersion3ChangedTheRoll` and `TestPublicTurnoutIsOfThoseWhoWereMembers`.

## Those whom version 3.0 removed

An independent test of the upgrade found 12 names for 13 voters: a closed poll's list lacked one who had not voted, and whom 3.0 had then removed. The log has the revision that ended each link, so the store now enters those in its history, once. `TestAMotionListsOneWhoDidNotVoteAndWhomVersion3ThenRemoved` shows it.

Public turnout still counted them, since to the ledger they looked like replaced links, and a console has no `roll update`. The roll's next poll now marks them first, at a write's charge each, which its price includes. That write keeps the ledger's digest and changes no member, so it needs no saved state, and another copy of the store takes it up. An ordinary amendment was rejected: one that was cut short would have blocked every poll until a command that nobody had run was run again. `TestPublicTurnoutLeavesOutThoseWhomVersion3Removed` shows it. Polls that were requested earlier keep their signed figures.

An independent test of that found 12 names for 14 voters, in a backup of version 3.0 that was restored afterwards: the mark hid the revision that had ended each link. The raise before the mark is now read too. `TestACopyThatMissedTheMarksStillListsVersion3sLeavers` shows it.

One who left under 3.0 and came back was listed in the polls between, since a spell away looks like two replaced links. A console knows how many voters each poll had. So if just so many too many have had three links and did not vote, those were away, and are left out. `TestAMotionDoesNotListOneWhoWasAwayUnderVersion3` shows it.

## One who returns

The record first had the fewest vacant numbers at any one time. So if one left during a poll and an earlier leaver then came back, three could vote and turnout was of two.
It now has those that were vacant throughout. For that a replica knows which revision vacated each number. A list in each poll's record would have had no bound, and a new table was needless: at a start it follows from the indexes of the log.
`TestPublicTurnoutCountsOneWhoReturns`, `TestPublicTurnoutOutlastsARestartOfTheLedger` and `TestBothAuditsCountOneWhoReturnsAfterAnotherHasLeft` show it.

**Still open** where others could as well have been away, the roll changed during the poll, or a command made it, which keeps no such count. Version 3.0 overwrote what would tell. The ledger's digest could confirm a guess, but only one that has every old address and weight right too. `TestBugASpellAwayUnderVersion3PassesForTwoReplacedLinks` is expected to fail.
