# A replica that replayed a long log said that its disk hung

**Showed.** `TestRunbook` failed once on a machine with a load of 250. Three wiped replicas opened with 9,776 entries to apply. For 40 s they reported no progress, and said `its disk hangs`. Their disks were sound.

**Cause.** Up to 8 MiB of committed entries were applied in one piece, and any piece that takes 5 s counts as a hang.
A large piece also costs more for each entry, since a command that needs an earlier one is judged again whenever the piece is held up.

**Fix.** A replica applies at most 128 entries (`core.MaxApply`), and then reports. One that is only catching up says so, and its peers see it advance.
That test's log of 4,270 entries took 1.43 s of processor time in one piece, and 0.93 s in pieces, of which the longest took 56 ms.

**Cost.** More, and smaller, unsynced commits when a replica is over 128 entries behind. A starved replica is still slow to replay; the failure itself was not reproduced.

**Test.** `go test ./internal/node/ledger/replica -run TestALongReplayIsTakenForAHungDisk`
