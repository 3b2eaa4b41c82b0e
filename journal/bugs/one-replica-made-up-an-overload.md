# One replica could make up an overload, and so have shares put off

**Showed.** By reading. A replica that told its watchers `rush` and `swamped` had spares wait an eighth of the window, and the members of a poll that was held open up to a minute.
A member that was needed, and stopped meanwhile, cost the poll.

**Cause.** `OverloadedSince` was the word of whichever replica had spoken last.

**Fix.** That word now has the other replicas asked, one after another, until k in all have said so. Only then is there an overload. It is the rule that time has: one of k is honest.

**Cost.** In an overload, k - 1 more `GetStatus` from each operator every 10 s, or one to every other replica if they deny it, [at other pauses](overload-known-late.md). An overload is known a round trip later, and not at all
if fewer than k replicas are swamped. A liar can lengthen a true one by 20 s. In a true overload spares [still wait](shares-put-off-without-an-overload.md).

**Test.** `go test ./internal/net/ledgerclient -run TestBugOneReplicasWordIsTakenForAnOverload`.

**Since then** members [no longer put their shares off](shares-put-off-without-an-overload.md), so this fix and its tests are gone.
