# A liar could hide a motion by waiting for its end

**Found by** [a review of edition 6](review-of-edition-6.md), by reading. It was then shown in simulated time alone.

**Showed.** Two motions are open, and a voter's only gateway lists just the longer. It holds their question to the replicas until the shorter is sealed. If the voter's clock is fast by more than that wait, the answers are counted in the longer. With any clock, it could hold its own list for as long instead.

**Cause.** The replicas were asked for the polls that had been unsealed since the guess. That was dated by the voter's clock, and from when the list came. Their signed time only ever moved it later.

**Fix.** A guess is dated from when the voter began to look for the poll, and no later than the replicas' signed time less all that has passed since. A gateway can only make that earlier. If it is before what the question covered, the question is put again.

**Cost.** A second question if the clock is over a second fast, or the answer took as long. A motion that was sealed while the list was on its way is now a rival, so its voter is told to name the poll.

**Test.** `TestALiarHidesNoMotionByWaitingForItsEnd`
