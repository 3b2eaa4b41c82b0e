# Two timely voters could be refused after the close with no warning

**Found by.** Reading: the first in [a review](../review-of-the-last-changes.md), and the second in an independent test of version 4.0. Tests then showed both.

**Showed.**

1. A gateway whose memory for voters was full refused one who came just after the close. The close had been put off, in a leaf that it had yet to read. The voter was timely, and the seal was clean.
2. An organiser replaced or removed a link between a close and its seal. Its holder had a ticket, was refused as `Revoked`, and could not vote again. The seal was clean.

**Cause.** A gateway noted a refusal only by the close that it knew. And it took every `Revoked` for the voter's own fault.

**Fix.** It remembers when the first and last such latecomer were refused, and counts them as given up if the close turns out to be later. When it reads a roll's change that is dated after a poll's close, it does the same for any timely voter whose pass that ends. The ballot is still refused, as P70 requires. A link that was ended before the close leaves no warning, so its holder cannot cause one.

**Cost.** A change of a roll makes a gateway look through the voters whom it awaits in that roll's closed polls.

**Left.** The second needs the gateway to know the voter when it reads the change. If it hears the ledger's refusal first, or the voter arrives later with another gateway's ticket, it is for the gateway that gave the ticket to warn.

**Tests.** `TestALatecomerWhoFindsTheMemoryFullIsInTheBeatIfAnExtensionMadeThemTimely`, `TestALinkThatIsReplacedBetweenTheCloseAndTheSealLeavesAWarning`
