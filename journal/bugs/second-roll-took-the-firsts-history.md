# A roll that was made again took the first one's history

**Found by** a tester of the fixes in version 4.1. No release had it.

**How it showed.** A roll was made and changed. Its draft was restored and launched again, before it had a poll. A member was removed from the second roll, and their paper was counted in its election.

**Cause.** A history is kept under the roll's key, and outlasts a restore. Since [that key follows from the draft](restored-election-was-paid-again.md), two rolls can have it, and the first one's changes were read as the second's.

**Fix.** A restore forgets the history of a roll that it takes away. To keep histories by the roll's number would be surer, but version 4.0 could not then read a register's.

**Cost.** If a backup has the other roll of the same key, paper that needs its history is refused until that backup is restored once more.

**Test.** `TestTwoRollsOfOneDraftShareNoHistory`.
