# A lying replica can keep a gateway's note back

**Showed.** With three stand-in replicas, of which one left the note out of a true record. An honest gateway passed that answer on whenever it asked the liar first.
The count of voters left in line is then not known. The warning itself follows from the seal, and stays.

**Cause.** A proof shows that a note is in the log, but not that none is left out. `judgeJob` takes a record for whole without its notes, and so asks no other replica.

**Fix.** Open, and not tried. A gateway could ask every replica when the seal shows a lapsed gateway that has no note.

**Cost.** None so far.

**Test.** `go test ./internal/node/gateway -run TestBugAReplicaKeepsAGatewaysNoteBack`, expected to fail.
