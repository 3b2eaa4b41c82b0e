# A gateway kept answered ballots in memory for as long as their poll was quiet

**Showed.** By reading, and then in the core. Of a burst of 500 ballots that had all been answered, 499 were still in memory, with nobody in line.
They stay until as many again have come, or the poll ends. So no limit counted them: an organiser could leave a burst of 16,000, over 500 MB, in each of any number of open polls, until the gateway was killed with every line that it had.
That last step was not run.

**Cause.** A lane took ballots off the head of its queue by moving the head on, and the array behind it still pointed to them.

**Fix.** It clears each as it takes it, as the list of all its ballots already did.
That list still kept those behind a ballot in line for as long as a look-up hung, which is up to 30 s. It is now swept whenever they are most of it.

**Cost.** None.

**Test.** `go test ./internal/node/gateway/line -run 'AQuietLaneKeepsNoBallot|ALookUpThatHangsKeepsFew'`. Both fail without the fix.
