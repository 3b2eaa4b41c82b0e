# A motion whose sides were whole phrases was carried by its noes

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** The options "Reject the offer", "Accept the offer" and "Abstain" were sold as a motion, and four rejections to one carried it. So were "No to the sale" and "Yes to the sale".

**Cause.** An option's side was known only if its whole first clause was that side's word, or began with one of five.

**Fix.** The first two options are also refused if they differ only in their first words, and those are against and for. Go and JavaScript agree.

**Cost.** A motion to reject something needs other options than those, such as For and Against.

**Not changed.** We did not judge each option by its first word, since "No objection" is a vote for. No list of words knows every wording, so a poll's terms say what each option counts as.

**Test.** `TestAMotionInAnotherOrderIsRefusedAsInGo` in web/moduletest.

## Denials

An independent test of the fix found that "Do not approve the sale" before "Approve the sale" still passed. A first option that begins with "not", "do not" or "don't", and then the word for with which the second begins, is now refused too. The same test shows it.

## What is left

Sides in words that the lists lack, such as "Keep the hall" or "Do not sell" before "Sell the hall", count by their places. So do denials in other languages. Which of them is for depends on the motion's text, so the same options can be in the right order. `TestBugAMotionInUnknownWordsCanHaveItsSidesSwapped` in internal/count is expected to fail.

An independent test of the check of denials found three that still pass, in words that the lists have: "Not in favour of the sale" before "In favour of the sale", "I do not approve" before "I do approve", and "We do not approve" before "We approve". `areSwapped` compares one first word, and trims "do" only from the first option; "we" is no filler. They are cases of the same test. The check was not widened again, since its last widening [refused sound motions](right-motion-refused.md).

## Mended in version 4

The guess is gone, with the tests that are named above: [the organiser now states it](../stating-not-guessing.md).
