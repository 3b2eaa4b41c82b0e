# One flipped bit made a replica run on half a state

**Showed.** A replica refilled an empty disk from a snapshot. A bit flipped in its manifest, and it opened as sound with none of that snapshot. It gave wrong answers, or
stopped at every start because a blob "was released more often than it was kept".

**Cause.** A lost write shows by the number of the write before it, and the snapshot was the first. The same search found a second way: the application's commits had no
numbers, so a flush that held nothing else could be lost unnoticed.

**Fix.** A database gets its first number when it is made. Commits have a numbering of their own, outside what a snapshot covers. A state that does not fit together (a
count of references below zero, a missing record, a wrong number of leaves) now counts as damage, so the replica rebuilds.

**Cost.** Two small keys in each commit. Earlier versions ignore them.

**Test.** `go test ./internal/node/ledger/replica/store -run 'TestBugAFlippedManifest|TestAFlushOfCommitsAlone'`
