# A change of owner after a crash counts as a restore (open)

**Found by.** An adversarial review of the gate, on real processes.

**Showed.** One empty disk and one `chown -R` kept a ledger of three closed. With a `chown -R` before every start, a reset planned a loss although every floor was the latest.

**Cause.** A file that was changed later than it was written is taken for a copy, since that is all that `cp -a` over the old files leaves.

**Fix.** Mended after an orderly stop, which notes the births and dates of the database's files. If they are the same at the next start, nothing was put back. After a crash, a backup from the same run could be copied over the very same files, and would look like a `chown`. Excusing that could lose confirmed data, so it was not done.

**Cost.** One small write at each stop. After a crash, or where births are not kept, the keeper must delete the mark.

**Test.** `TestAChangeOfModeAfterAStopIsNoRestore`. `TestBugAChangeOfModeAfterACrashCountsAsARestore` fails, as expected.
