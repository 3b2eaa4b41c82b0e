# A gateway changed an answer that another of its calls was still reading

**Showed.** First by reading, and then under the race detector. It took a `GetJob` with `withAgreedRoll` whose first replica gave a poor answer.

**Cause.** The gateway then asks every replica, and returns as soon as one answer is whole. The call that brought it goes on to measure it, to charge the caller. Meanwhile the agreed roll was put into it.

**Fix.** The roll goes into a copy.

**Cost.** One copy of the record.

**Test.** `go test -race ./internal/node/gateway -run TestTheAgreedRollChangesNoAnswerThatACallStillReads`, which failed six times in six without the fix.
