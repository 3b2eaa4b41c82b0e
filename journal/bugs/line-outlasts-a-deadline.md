# A poll could wait in the boxes' line until after its deadline

**Mended.** It came with the line, and was in no release.

**Showed.** In [a review](../review-of-the-last-changes.md), on the line's core alone. Behind 3,000 polls that lacked members, a sound one with a window of a minute was called 90 s after its deadline.
With the ledger said to be swamped, which is one replica's word, that was 390 s.

**Cause.** Stuck polls give up their places only after 5 s, or 15 if the ledger is swamped, and the next hundred may be stuck too. The line was in the order of deadlines, but never compared one with the time.
So many operators' absence could fail polls whose own members were all there. By the same sums, 100 stuck polls and one lying replica were enough for a window of 15 s.

**Fix.** A poll with 10 s left goes without a place, as one that joins with less always did. If the ledger is swamped it goes only once the line has not moved for 5 s, since to let all in together would end fewer.

**In version 3.1.** A review of this journal noted that a liar, beside a trickle of polls that do end, could still hold one back. Its word is now set aside once more polls have lost their places without ending than have ended. The line also goes by the ledger's time, and not by the box's clock. Neither costs anything in a true overload, where polls end in their places.

**Test.** `go test ./internal/node/box/line -run 'StuckPollsLeave|ATrickle'`.
