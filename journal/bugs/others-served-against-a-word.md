# Readers were told that the others served, against a gateway's word

**Found by.** [The review of crowds](../review-of-crowds.md), by reading, and then in a test of the rules.

**Showed.** Two gateways reach each other inside one site, from which voters are cut off. A third finds both URLs dead, but has restarted in the last minute. The seal names only the third, and readers were told that the others served.

**Cause.** A gateway with trouble of its own is not believed about the others. In edition 4 that cost nothing, since any trouble gave the full warning.

**Fix.** The seal counts no gateway as having served if any has a break of one that it does not name, unless a break of the witness's own covers that, to within W. A gateway that was only cut off still gets the milder words.

**Test.** `TestTheMilderWarningNeedsNoWordAgainstTheOthers`.
