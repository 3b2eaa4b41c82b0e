# After a reset with loss, the passes of a lost poll counted in the next

**Showed.** A reset with `--accept-loss` lost poll 1. Its organiser's next poll got that number, and the very same passes. Two holders of the lost poll's links voted, two of the three real voters were refused as `AlreadyVoted`, and the audit passed.

**Found by** the fourth session's tester of operations.

**Cause.** A pass names the network, a poll's number and a voter number, under the registrar's signature. A reset with loss gives numbers out again, and `poll create` and the libraries take the account's key as every poll's registrar. The console has always had one for each poll.

**Fix, in part.** `poll create` and Go's `Create` ask whether the ledger has ever been reset. If so, the registrar is derived from the key and the request's nonce, and later commands work it out again from the log.
Such a poll's register has the registrar in its name, so the lost poll's is neither replaced nor taken for it. Networks that have had no reset keep the documented default, on which programs that sign passes may rely.

**Still open** with `--registrar`, in the JavaScript organiser and in version 2.0, and if the one replica that is asked denies the reset or was replaced since. Only numbers that are never given out twice would close that.
The runbook says to have organisers change their keys.

**Cost.** One more read in `poll create`, `invite`, `remind` and `voters`. After a reset, or on a liar's word that there was one, only this version's commands and Go's `Roll` can issue such a poll's passes; others refuse.

**Test.** `go test ./internal/cli -run TestAfterAReset`: both fail without the fix. They are told of the reset by a proxy; the tester's run with a real one passes too.
What is left is `TestBugAResetWithLossGivesAPollsNumberOutAgain`, which is expected to fail.
