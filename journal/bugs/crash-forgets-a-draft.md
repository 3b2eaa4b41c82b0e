# A crash at a savepoint hid from a replica that its state was wrong

**Showed.** A replica with a false balance was outvoted at a savepoint, and its file `OUTVOTED` was taken away, as if it had died before writing it. After a restart it served that balance, with the next savepoint days away.

**Cause.** A start deleted the draft of the last savepoint, and with it the only sign that the others had not signed that state.

**Fix.** The draft stays, and its name is synced before it is signed. A replica that starts with one asks for a new savepoint, as one does that has lost its snapshot, and is judged again there.

**Cost.** One more savepoint after a restart in the middle of one, and one sync of the folder at each. For those few seconds the replica serves, as it did before it heard.

**Test.** `go test ./internal/node/ledger -run TestAReplicaThatDiesAsItIsOutvotedIsOutvotedAgain`
