# After a restart, the floor could forget the entry that a signed refusal rests on

**Showed.** By reading, and then on the file alone: with entry 50 noted, two writes by the next process left 30. It was not staged with replicas.

**Cause.** A process wrote the last entry that it knew to be committed, and just after a start that may be earlier than the one in the file.
Two such writes replace both copies. Old disks that end between the two entries would then pass the gate.

**Fix.** An open floor never writes a smaller entry than it has. A reset makes a new file, and so can still lower it.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/floor -run TestTheEntryNeverFalls`
