# One lying gateway sets the pace of turnout and reminders

**Found by.** An independent test of the mends of disks, archives and witnesses, on real processes at e6c661f3.

**Showed.** The liar answered each `ListRows` after 2 s, with only its first row. With 60 votes, `poll remind` mailed nobody in two runs of 45 s. 85b605f7 took under 4 s. The console has the same code, and was not run.

**Cause,** by reading. Since fdcf821f [two gateways' pages are joined](false-turnout-reminds-voters.md). `joinRows` ends with the shorter, and drops the honest gateway's proved rows.

**Open.** No fix was tried.

**Test.** None yet.
