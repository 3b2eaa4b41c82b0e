# One replica can show an old record to a caller that names no stage

**Showed.** With three stand-in replicas, of which one gave a true record of a poll that was making its key, though voting had begun. An honest gateway passed it on whenever it asked the liar first.
SECURITY.md allows a liar only false progress within a stage.

**Cause.** `judgeJob` takes a record for whole once it has reached the stage that was asked for, and with none named any record has. [Readers of results name the last stage](false-total-relayed.md).

Besides, a gateway never compared a record with its proof, and asked for none unless its caller did. So one liar could show a false result to curl and to the explorer.

**Fix.** A gateway always asks for the proof, and compares every milestone with it. A record that differs, or one of an open poll that has not reached a stage which the caller names, is passed on only as the best of Q.
An honest replica's record outranks any that differs, and among any Q one that is honest is up to date.
A checkpoint and an empty page now take Q too. With fewer in reach, a gateway had given the best that it had, which could be the liar's.

**Cost.** Such a read of an open poll is a call to every replica, and is `Unavailable` while fewer than Q answer, though a majority may.
So `TestAReadWithAProofTakesOneReplica` and `TestTheAgreedRollChangesNoAnswerThatACallStillReads` now name a stage, and their stand-in gives a record that matches its proof.

**Test.** `go test ./internal/node/gateway -run 'TestBugACallerThatNamesNoStage|TestARecordIsHeldToItsProof|TestOneReplicaAloneDoesNot'`
