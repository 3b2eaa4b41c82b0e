# The two verifiers refused some archives with different verdicts

**Showed.** To Go, a `poll.json` with no request, end or payment was `faulty`. The second verifier gave an error, and the test excused that. Without the excuse, and with the other cases that the manual owned up to, 17 archives differed.
In two the second verifier said "established" where Go refused: one had another network's `genesis.json`, and one a stray file of 97 MiB. And with the wrong genesis it called an honest archive `faulty`.

**Found by** the third review, and [the fourth](review-4-clients.md).

**Cause.** Each had its own rule for what is no archive at all.

**Fix.** [The manual](../../docs/archives.md#the-files) now has one rule, and both follow it. The network is the one that the record's checkpoint names, so neither reads the archive's copy of the genesis, on whose spellings they could differ.

**Cost.** Go no longer refuses an archive for a false `genesis.json`, which it never trusted. The second verifier may exit with 3, as Go does.

**Test.** `go test ./audit -run 'TestAudit$'`, which now wants the same verdict on every archive, and fails without the fix.
