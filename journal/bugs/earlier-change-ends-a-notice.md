# A voter's earlier change ended their later notice

**Found by.** An independent test of the core, on real processes.

**Showed.** In an outage across the close a voter changed on a laptop, and then on a phone. Both had tickets. The first was logged and the poll sealed at once, clean, and the second was `NotCounted`.

**Cause.** Any change in the log ended all notices of its voter.

**Fix.** A change ends only the notice with its ciphertext. A gateway that cannot tell, since it never saw the change, awaits the voter while it hears them, and does not count their silence as a loss.

A second independent test found two gaps. A gateway that had seen the change excused the silence of other notices too, which hid a loss. And a notice that reached a far gateway just after its own row left a false warning, so such rows are now remembered for W at least.

**Test.** `TestANoticeThatItsOwnChangeHasOvertakenIsNoLoss`, `TestANoticeMayBeThatOfAChangeWhichWentElsewhere`, `TestAChangeEndsOnlyItsOwnNotice`, `TestAChangeThatComesAfterItsRowEndsItsNotice`.

**Cost.** Such a gateway holds the seal for W more. With no fault, that happened in one run of three in which twelve far voters changed in the last half second. Two changes that are made from one parent still race, and the loser is told `AlreadyVoted`.
