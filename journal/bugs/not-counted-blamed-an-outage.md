# A voter who found the line full was told that the network had been down

**Showed.** A voter who came in time, and found a gateway's line full until the seal, is told `NotCounted`. The page, in all its languages, and the command's hint added that part of the network was down, though every node may have been up.

**Found by** reading, and listed as a known issue in an earlier session.

**Cause.** The sentence was written when only an outage gave that reason.

**Fix.** It says that the network could not count the ballot in time. The gateway's own message, which both show, says why.

**Cost.** None. No native speaker has read the new translations.

**Test.** `go test ./internal/cli -run TestAVoterWhoIsNotCountedIsToldOfNoOutage` fails without the fix.
