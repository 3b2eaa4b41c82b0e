# The first polls after an outage were refused

**Showed.** In edition 5, for a second or two after the keepers came back, a quote or a request got `NetworkFull`: "the gateways find too few ballot boxes at work". Nothing was paid, but `poll create` ended with 3.

**Cause.** A gateway that had lost the ledger and the boxes together still said that the shard was out, and its first beats brought that stale word to the ledger.

**Fix.** A probe for sales counts as failed only if the ledger answered in its middle third. Asking the ledger at the probe's start was tried first: an outage that began just then passed for the shard's own.
A shard at which a seal waits is reported as before, so a request in the first second after an outage at a close can still be refused, unpaid.

**Test.** `TestAPollIsSoldAsSoonAsTheKeepersAreBack`.
