# One lying gateway sets the pace of turnout and reminders

**Found by.** An independent test of the mends of disks, archives and witnesses, on real processes at e6c661f3.

**Showed.** The liar answered each `ListRows` after 2 s, with only its first row. With 60 votes, `poll remind` mailed nobody in two runs of 45 s. 85b605f7 took under 4 s. The console has the same code, and was not run.

**Cause,** by reading. Since fdcf821f [two gateways' pages are joined](false-turnout-reminds-voters.md). `joinRows` ends with the shorter, and drops the honest gateway's proved rows.

**Fix.** Every proved row of both is kept. The next page begins after the shorter only if that is full, by its own count of rows and leaves. To begin after the longer in every case would let a liar skip the rows that follow an honest full page.

Reading also ends with the first page that is not full. It used to wait for an empty one, which a slow gateway could put off for as long as votes kept coming.

**Cost.** None. A liar can still add 5 s to each full page, of 500 leaves or 4,096 rows.

**Test.** `TestShortPagesDoNotSetThePaceOfTurnout` and `TestNoPageSkipsWhatFollowsAFullOne`.
