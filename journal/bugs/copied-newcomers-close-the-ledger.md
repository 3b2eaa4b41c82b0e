# A handover to copied folders closes a serving ledger

**Found by.** An independent test of the mends of disks, archives and witnesses, on real processes at e6c661f3.

**Showed.** A network grew from one replica to three, whose two newcomers' folders had a `cp -r` or a `chown -R` after `handover join`. The charter was taken, and then no replica opened. 85b605f7 opened after the copy, but not after the `chown`.

**Cause.** Such folders count as restored, the copies [since ef437f33](founding-copy-was-not-marked.md). Nothing refuses before the old era ends. A data folder that was left behind, or emptied, did the same.

**Fix.** A newcomer can have promised nothing before its charter is logged. So before such a one says that it is ready, it asks the present replicas for a checkpoint, which they give only once they have caught up, and only in their own era. With answers from as many as it takes to fork, it stamps its folder again and drops its mark. Without them it is not ready, and the old era goes on.

| Also weighed | Why not |
|---|---|
| Excuse a copy that has never voted, as at a founding | Newcomers could confirm writes without the one who stayed, and then be put back from those copies |
| Only refuse to be ready | The keeper would have to delete the mark, on a judgement that the replica can make |

**Cost.** One round of calls, for such newcomers alone. One of a majority of newcomers cannot keep its predecessor's data folder, which `handover join` refused already.

**Test.** `TestAHandoverOpensWhateverBefellMostOfItsFoldersAfterTheCeremony` and `TestNewcomersCopiesFromBeforeTheirEraCountAsLostOnceItHasBegun`.
