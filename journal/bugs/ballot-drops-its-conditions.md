# A ballot dropped its conditions if its details failed to load once

**Found by.** An independent test of version 4.0.

**Showed.** With the details failing for four seconds, the page showed every question for good, and a walker's answer to "Which fuel?" was counted. On a slow link the questions showed, and later vanished.

**Cause.** The page asked each gateway once, and waited a second. And the review's ballot was made from the poll's bare questions, so conditions that came after the form changed nothing.

**Fix.** The page asks until the details come. If the questions could have a condition, the form waits for them for up to ten seconds, or for one in a poll's last minute. After that it shows every question under a notice, so that no timely voter is lost. Conditions that come later still apply: answers with a skipped question make no ballot, and a review of them goes back to the form.

**Cost.** Up to nine seconds more before such a form, only while the details do not come. A voter who casts before they have ever come can still answer a question that is not for them.

**Not chosen.** Never showing the form without them would lose every voter of a poll whose details are lost.

**Test.** `TestConditionsThatAreSlowToCome`.
