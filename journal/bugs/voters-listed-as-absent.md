# Voters were listed as absent when their votes could not be read

- **Found by** an independent test of the operator's tools.
- **How it showed.** After the retention, or a restore, all who had voted were listed as "no". `poll voters` exited with 4.
- **Cause.** A voter with no mark was taken not to have voted.
- **Fix.** Once a poll has closed, that is said only if the marks add up to its ballots. Otherwise they are "unknown". Nothing is asked for after the retention.
- **Cost.** None.
- **Test.** `TestNobodyIsCalledAbsentWhoseVoteCanNoLongerBeRead`.
