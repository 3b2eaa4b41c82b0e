# A voter with a ticket who falls silent early leaves no warning

**Found by.** A review of the promises, by reading.

**Showed.** A voter sends a stub 70 s before the close, gets a ticket, and never uploads. The result is clean.

**Cause.** A gateway forgot a voter who had been silent since before the last minute. Version 3.1 left that open, since a gateway keeps no voters on disk, and since any voter who closed a tab would then put a warning on the result.

**Fix.** The second reason was dropped. In an opening rush it is the gateway that sends voters away, and a phone that sleeps through its pause has a ticket and no vote. The warning is true, and says how many.
A gateway now remembers such a voter's number and turn, and counts them as given up until the log has that turn's row. The same set replaces the count of those forgotten for want of memory, which could never be taken back.

| Weighed | Why not |
|---|---|
| Keep the whole voter | Each is looked at every second, makes the others' pauses longer, and takes one of 131,072 places for weeks |
| Keep only a count | A voter who came back through another gateway would leave a false warning |
| Count only those who were paused | One whose upload broke has a ticket too, and the promise names the ticket |
| Sync each ticket to disk | It puts a sync before the ticket, on the path that overload already strains, and a lost disk still forgets |
| Warn of any restart while a poll is open | Every upgrade would mark every long poll |

**Cost.** In a large poll somebody will often leave between a stub and an upload, so more results warn. The set has 1,048,576 places, and 64 more for each poll. Voters beyond that are only counted.

**Restarts.** At first a restart forgot the set, and warned only in the last minute. A gateway now saves it within a second of any change, off the ticket's path. The next run takes it up as it learns of each poll, and asks the ledger about each voter, who may have been counted meanwhile.
The file names 16,384 voters, and 64 more for each poll. Any others are only counted, and warn even if they come back. A reset that loses leaves voids it.

**Still open.** A voter who is not yet given up is not saved. That is for W and a second or two after they fall silent, and through any pause. To save those too would warn of false ballots that another gateway has since refused, and write a whole crowd every second. A lost file is silent too.

**Test.** `TestAVoterWithATicketWhoFallsSilentEarlyLeavesAWarning`, `TestAVoterWhoComesBackThroughAnotherGatewayLeavesNone` and `TestThoseGivenUpLongAgoCountUntilTheLogHasThem`. For restarts, `TestARestartKeepsAVoterWhoFellSilentEarly` and `TestOnlyThoseWhoNeverCameBackWarnAfterRestarts`. `TestBugARestartForgetsAVoterWhoIsNotYetGivenUp` is expected to fail.
