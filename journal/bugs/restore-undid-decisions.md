# A restore undid whatever nobody had thought to keep

**Found by** an independent test of version 4.1's tools.

**How it showed.** In five ways, none with a notice.

- After a backup from the launch, and then one from before a correction of the paper count, the certificate elected the loser.
- A backup from before a meeting dropped its quorum and its cap on proxies. An inquorate motion was certified as carried.
- A removed owner's mail server and callback came back, and members' links went to him.
- A member's new postal address went back, so their letter and link went to the old one.
- A shared console that was moved by a backup had no team, and another account could take the owner's name.

**Cause.** A restore replaced the store, and then put back a list of single facts, which it read from the records that it was replacing. What was not on the list was lost. So was what was on it, once one restore had dropped the record.

**Fix.** What people decide at the console is dated, in the table `decisions`, which no restore or deletion empties. A restore takes the later decision on each topic. The store notes them as it writes, so no caller has to. Every setting is a topic without being named. `TestEverythingThatIsStoredHasAFateInARestore` fails for a table, a column of members or a field of a poll's records whose fate is not declared.

The table names no member. So for a list of senders, a return, and a roll's names and addresses it has only a digest or a date. A list that is not the latest is dropped, and a return that is not gives no result. If the later addresses went with a roll that an earlier restore dropped, the roll says so.

A backup of another account is another console's. Its settings replace these, and its team is taken only by a console that has no polls.

**Options that were passed over.**

- *A console that has all of a backup's log only adds what it lacks.* That needs no dates. But one sign-in on the old computer makes the logs diverge, and the old merge would be needed after all. Nor could a backup bring a spoilt draft back.
- *Reading the decisions from the log.* Its entries are sentences, and many say only what was asked for.

**Cost.** One more row is written with each decision. There is no new format: version 4.0 passes the table over. A backup no longer brings back an earlier mail server; it must be typed again. A later paper count from another computer no longer has to be signed again.

**What is left.**

- Version 4.0 kept no dates. Between two undated decisions the backup's holds only if its log has an entry that the console's lacks, and never for paper. Roles are dated from the log. A quorum or a cap that 4.0 lifted leaves no trace, and comes back.
- Two copies that both ran are ordered by their clocks, and a roll's names and addresses are taken from one of them as a whole.
- A console that never had the later decision cannot know of it.

**Tests.** `TestARestoreTakesTheLaterOfEachDecision`, `TestABackupThatLacksARollMakesTheConsoleForgetNoDecision`, `TestABackupOfAnotherAccountBringsNoTeamAndLeavesNoSetting`, `TestARestoreBringsBackNoOutdatedReturn`.
