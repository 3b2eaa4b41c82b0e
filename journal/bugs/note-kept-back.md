# A lying replica can keep a gateway's note back

**Showed.** With three stand-in replicas, of which one left the note out of a true record. An honest gateway passed that answer on whenever it asked the liar first.
The count of voters left in line is then not known. The warning itself follows from the seal, and stays.

**Cause.** A proof shows that a note is in the log, but not that none is left out. `judgeJob` takes a record for whole without its notes, and so asks no other replica.

**Fix.** A record whose seal shows a gateway with neither a release nor a note is not whole. The gateway then asks every replica, and passes on the one of Q with the most notes.

**Cost.** A call to every replica for each [read of the notes](missing-note-held-reads-up.md) of a poll whose gateway never logged one. With fewer than Q in reach the best answer is still given, since the result itself is proved, and the count may then show as not known.
The test's seal now has the hold that a real one has, and its record matches its proof.

**Test.** `go test ./internal/node/gateway -run TestAReplicaKeepsAGatewaysNoteBack`
