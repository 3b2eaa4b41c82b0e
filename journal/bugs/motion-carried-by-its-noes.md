# A motion whose sides were whole phrases was carried by its noes

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** The options "Reject the offer", "Accept the offer" and "Abstain" were sold as a motion, and four rejections to one carried it. So were "No to the sale" and "Yes to the sale".

**Cause.** An option's side was known only if its whole first clause was that side's word, or began with one of five.

**Fix.** The first two options are also refused if they differ only in their first words, and those are against and for. Go and JavaScript agree.

**Cost.** A motion to reject something needs other options than those, such as For and Against.

**Not changed.** We did not judge each option by its first word, since "No objection" is a vote for. No list of words knows every wording, so a poll's terms say what each option counts as.

**Test.** `TestAMotionInAnotherOrderIsRefusedAsInGo` in web/moduletest.
