# One revocation or enlargement could get two final answers

**Partly mended.**

**Showed.** The same bytes were refused with Q signatures as `NotAllowed` or `InvalidJob`, and as `TooLate` once the poll had ended. A revocation that was refused for lack of a spare number was answered as done, once another had withdrawn the same pass.
No state changed wrongly.

**Found by** the tester of the core, in the fourth session. [The third review](review-3-rules.md) had read the second.

**Cause.** For a poll that has ended, the checks of an open one were skipped. And these refusals are not remembered, so each copy is judged by the poll as it then is.

**Fix.** An ended poll has the same checks of the signer, of the list of numbers and of the roll's room. Only the answer changes, so it needs no edition.

**What is left.** A revocation that was refused as `AlreadyVoted`, or for lack of a spare number, is `TooLate` after the close. And any such write is answered as done once another has done the same; it still has no effect of its own.
To remember those refusals would change the replicas' state, and so takes a new edition. That was not built.

**Cost.** None.

**Test.** `go test ./internal/protocol/rules -run KeepsItsReason`, which fails without the fix. `TestBugARefusedRevocationIsAnsweredAsDoneOnceAnotherHasDoneIt` is expected to fail.
