# A request that needed no quote was refused by a long line

**Found by.** `rush-4`, in which 117 of 300 polls could not be requested. Version 3.1 sold them all. No release had it.

**Showed.** While 96 polls waited for their committees, a Go program that gave its own fee, committee and windows got `NetworkFull`, unpaid. Any other request was sent again with a draw window.

**Cause.** The library did not ask again for a spec with no version. A quote fills the version in, but without one that happens only at the signing.

**Fix.** It asks again whatever the version. Every request that it signs is of version 3 or later.

**Test.** `TestARushOfRequestsFailsNobody`, half of whose requests now need no quote. Before the fix 28 of those were refused.
