# Bugs of version 4.0 that have had no attempt, and have no test

**Found by** independent tests of version 4.0, and by reading its journal. None has been played again on version 4.1.

## At the limits

- 1,500 polls that closed together, with a restarted gateway and a paused ledger, did not recover in two runs of two. A third run, whose observers shared one client, did.
