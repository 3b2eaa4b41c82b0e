# A chair lost a motion, locked one unawares, or could not end one

**Showed.** Going back from "Open voting…" and adding another motion deleted the first. A lock carried over to the next motion. With two open, the earlier had no button. One with a few votes stayed on the wall for an hour. The agenda took motions that could never be put, and a missed quorum ran off the screen.

**Found by** an independent test of the pages in Chromium.

**Cause.** The form replaced its last draft, and copied every rule of the last motion. The page knew of one motion only. The network neither closes a poll below its minimum nor cancels one with votes.

**Fix.** A saved motion stays on the agenda, and is checked first. Each open motion has its controls, and the wall shows the last that was opened or closed, scaled to fit. A motion can be set aside. The network's rule stays, since it keeps an organiser who sees who has voted from ending a poll.

**Cost.** A motion that is set aside takes votes until its close.

**Test.** `TestAChairCanEndEveryMotion` in web/browsertest, and `TestTheConsoleSaysWhatIsSo` in internal/organiser.
