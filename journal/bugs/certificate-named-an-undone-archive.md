# After a reset, a certificate named the archive of an undone result

**Found by** a tester of version 4.0.

**How it showed.** A contest completed after the copy from which the network was reset. The console said that it had no result, but kept its archive and its verdict. The certificate said that the audit passed, and `election audit` of the same files found them lost. `election export` left such a file in place too.

**Cause.** Only a complete poll's file was ever held to how the poll ended. A contest has an archive even if it fails.

**Fix.** A reset that undoes a contest's end takes its archive from its record, and one of the failure is saved and audited. The old file stays in the folder. A failed contest's file is also looked at when the console starts, which mends one that version 4.0 left so. `election export` refuses a file that is not of the poll as it has ended, and replaces none.

**Tests.** `TestAContestThatAResetUndidIsArchivedAsItEndedAfterAll`, and the end of `TestAWholeElectionEqualsASeparateCount`.
