# Heavier links shut other members out, and a withdrawn link was given

**Found by.** An independent test of the clients, after the first mends. The second was by reading.

**Showed.** During a poll, five members got new links at a higher weight. `enlarge` passed the new list, and four others were then `OverWeight`. After two unsettled replacements, the first member's old link was given.

**Cause.** Room was checked only when the list grew. Each library kept one unsettled change.

**Fix.** Both check every list against the open polls, and keep every unsettled change.

**Cost.** A read of the open polls. The libraries keep no list, so they cannot stop a program that issues a weight which it has never shown them. Nor do they know that a member whose weight falls has voted with the old one.

**Test.** `TestNoNewWeightIsAdmittedThatAnOpenPollWouldNotCountInFull`, `TestASecondUnsettledChangeDoesNotHideTheFirst`, `TestWeightsAndUnsettledChanges`
