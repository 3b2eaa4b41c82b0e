# The default capacity sold more than had ever been served

**Found by** a review of the design, and one of the documents. It was not run.

**Showed.** A network founded with the defaults sold 300 polls of 50,000 for one close. Had their voters come at the close, most would have been lost.

**Cause.** The default of 60,000 ballots a second was a target, and not a measure. And the rules booked only the whole network, though a poll lies in one shard.

**Fix.** [The default is 5,000](../founding-defaults.md#in-version-31). From edition 4 the rules book each shard too, put a poll where there is room, and name the first close that fits both bounds.

**Cost.** A new network refuses, unpaid, closes that it used to sell. One that exists keeps its setting until its keepers change it.

**Tests.** `TestEachShardIsBookedByItself` and `TestTheDefaultCapacitySellsADayOfLargePollsAndOnlyWhatAShardServesAtOnce`.
