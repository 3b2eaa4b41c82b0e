# Operators that joined together each called every replica three times

**Showed.** A new operator asked every replica for its earlier polls, of which it could have none, and for those entrusted to it. By
reading it asked them all for the time as well. With 2,000 operators and seven replicas that makes 42,000 calls, while they register.

**Cause.** A start could not tell a new operator from one that had lost its disks.

**Fix.** The log can: if the proved key is of epoch 1, and was made since the start, the operator has never sat on a poll. It then lists
nothing until its first routine listing. The time is asked for before a listing, or when an erasure or a renewal waits for it.

**Cost.** A newcomer's first renewal can be a second late. An operator that restarts makes those calls as before. No large start was measured.

**Test.** `go test ./internal/node/operator -run TestBugANewcomerListsNoPolls`.
