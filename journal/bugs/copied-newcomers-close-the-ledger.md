# A handover to copied folders closes a serving ledger

**Found by.** An independent test of the mends of disks, archives and witnesses, on real processes at e6c661f3.

**Showed.** A network grew from one replica to three, whose two newcomers' folders had a `cp -r` or a `chown -R` after `handover join`. The charter was taken, and then no replica opened. 85b605f7 opened after the copy, but not after the `chown`.

**Cause,** by reading. Such folders count as restored, the copies [since ef437f33](founding-copy-was-not-marked.md). Nothing refuses before the old era ends.

**Open.** No fix was tried. Deleting `keys/restored` and restarting opens the ledger.

**Test.** None yet.
