# One revocation or enlargement could get two final answers

**Showed.** The same bytes were refused with Q signatures as `NotAllowed` or `InvalidJob`, and as `TooLate` once the poll had ended. A revocation that was refused for lack of a spare number was answered as done, once another had withdrawn the same pass.
No state changed wrongly.

**Found by** the tester of the core, in the fourth session. [The third review](review-3-rules.md) had read the second.

**Cause.** For a poll that has ended, the checks of an open one were skipped. And these refusals are not remembered, so each copy is judged by the poll as it then is.

**Fix.** An ended poll has the same checks of the signer, of the list of numbers and of the roll's room. Only the answer changes, so it needs no edition.

From edition 2, a registrar's revocation that is refused as `AlreadyVoted`, for lack of a spare number, or for its repeats goes through the log, and the refusal is remembered until the write expires.
The voter numbers of an `AlreadyVoted` are not stored, since a thousand would make each answer 4 KB. They are worked out again while the poll is open.

**Once it has expired.** An expired revocation was answered as done if its passes were withdrawn, though it was refused in its time. It then looks just like one that found its work done and was told so, which leaves no leaf.
Only to remember one of the two kinds for good would tell them apart, and nothing bounds how many a registrar sends.
The same goes for an enlargement, a cancellation or an amendment that was refused as `Expired`, once another write has done the same. The tester of the core showed the last two.

Now, in every edition, such a write is done only if a leaf has its own signature. If another did the work, it gets an `Expired` that nobody signs, which clients take as not known.
To sign that would be true, and would let a caller stop asking, but a write that had found its work done would get two final answers. A saved enlargement reads in the log who raised the roll.
An amendment's leaf does not name its write, so its `Expired` is signed only once its number is taken.
At first the index of writes was not rebuilt, and [the outside check](../outside-check-7.md) had 11 revocations that version 2.1 had made answered as `Expired`. It now keeps its own count of the leaves that it covers, and so is built again once. `TestTheIndexOfVersion21IsBuiltAgain`

**Cost.** Such a refusal takes an entry, and counts against its signer's [ration](../../docs/limits.md#a-replica). It is a change to edition 2, so replicas of earlier builds of version 2.1 must not run beside this one.

**Test.** `go test ./internal/protocol/rules -run 'KeepsItsReason|OnceAnotherHasDoneIt|KeepsItsAnswer'`, which fail without the fixes. For expired writes: `go test ./internal/protocol/rules ./internal/node/ledger ./internal/net/client -run Expired`.
