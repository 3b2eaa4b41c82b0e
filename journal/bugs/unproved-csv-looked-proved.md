# The CSV of an unproved result was that of a proved one

**Found by** [a review](review-of-the-boxes-store.md), on real processes.

**Showed.** `results --without-proofs --csv` wrote the same bytes as `results --csv`. Only standard error said that the figures were unproved, and that is not passed on with the file.

**Cause.** The column `proved` was written only for a poll with paper.

**Fix.** An unproved result has that column too, with `no` in each row. So has one whose proofs have outlived the retention. A proved result's file is as it was. A BLT file has no room for it, and still warns on standard error.

**Test.** `TestTheCSVOfAnUnprovedResultSaysSo`.
