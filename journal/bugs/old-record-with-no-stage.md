# One replica can show an old record to a caller that names no stage

**Showed.** With three stand-in replicas, of which one gave a true record of a poll that was making its key, though voting had begun. An honest gateway passed it on whenever it asked the liar first.
SECURITY.md allows a liar only false progress within a stage.

**Cause.** `judgeJob` takes a record for whole once it has reached the stage that was asked for, and with none named any record has. [Readers of results name the last stage](false-total-relayed.md).

**Fix.** Open, and not tried. A gateway could take the best of Q for every record that is not final, at a call to every replica for each.

**Cost.** None so far.

**Test.** `go test ./internal/node/gateway -run TestBugACallerThatNamesNoStageIsShownAnOldRecord`, expected to fail.
