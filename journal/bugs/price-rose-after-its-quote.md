# A poll was refused since its price had risen after its quote

**Found by** an independent test of version 4.0, by reading its journal: 92 of 20,000 requests were refused as the charge doubled. A handover that adds a keeper does the same.

**Cause.** A request accepts no more than its quote. That is right if somebody has agreed to the quote, but the commands and Go's library make it themselves, a moment before they sign.

**Fix.** After a final `Underpaid` they quote and ask once more, as they already did for `NetworkFull`. A fee or a charge that the caller has set still holds, and so does the price that was agreed in the console. The module already accepts twice its quote.

Having the ledger honour an old quote would need signed quotes, and let anybody book a whole rush at the empty network's price.

**Left.** A price that rises again within that second try is refused, unpaid.

**Test.** `TestARequestIsQuotedAgainIfAnotherHasDoubledTheCharge`, `TestAPollIsQuotedAgainOnceTheRosterHasGrown`. The second took the place of an expected failure that wanted the old quote itself accepted, which would have taken more than its request allowed.
