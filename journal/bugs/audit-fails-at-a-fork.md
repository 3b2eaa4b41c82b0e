# After a fork, an audit ended in an error and named nobody

**Showed.** One liar of three replicas forked the log. Given the receipt from the other history, the audit said only that fewer than two replicas gave the same answer.

**Cause.** Honest replicas stop at a fork. Gateways pass a roll or rows on only with the word of Q, and the audit compared the histories only once it had those.

**Fix.** An audit that cannot fetch them asks for the proof that the log extends the receipt's, which one replica can give. If that shows a fork, it reports that, with the checks that it had finished.

**Left.** If the receipt's log is the longer, no replica of the other history can prove anything of it, and the audit still ends in the error.

**Test.** `go test ./cmd/quorumglass-lab -run TestTrials/a_fork`
