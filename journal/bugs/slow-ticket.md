# A voter whose ticket is slow to come can be lost with its gateway

**Partly mended.**

**Showed.** By reading, in [a review](review-2-casting.md). 240 simulated runs with a gateway that is slow and then dies did not show it, since no link there delays a ticket.

**Cause.** A gateway names a voter at the close, gives a ticket, and fails. The answer is slow, so the voter has gone on to a second gateway, and is late there.
After 2 s that one [takes the name back](seal-overdue-for-tickets.md), and the voter has only the 3.4 s for which a seal waits for anybody. Of those they spent up to 1.4 s waiting for a receipt, with the ticket in hand.

**Fix.** That wait now gets only the time that a slow answer or a slow link has left over, so that the ticket is at the next gateway 3 s after the ballot was at the first. Go and JavaScript have the same rule.

**Cost.** A second upload comes sooner where round trips seem to take over 533 ms, or "in line" takes over 2 s. From round trips of 1 s it always comes. A prompt answer on a good link changes nothing.

**What is left.** A ticket whose own way takes over 3.4 s, as when its gateway is cut off as it answers, and is back after the seal. That came once in 6,749 simulated runs of single faults near a close. Until it comes, that voter looks like one whose gateway died just before it gave the ticket, as some do whenever one dies in a surge.
To wait for both would make that seal 11 s overdue. The voter was not told "in line", and the result has the warning.

**Test.** `go test ./internal/node/ledger/holds -run 'TestTheSealWaitsForA(Slow)?Voter'`. Both fail without the fix. They are the two former expected failures, which took the voter's 1.4 s as given, and now ask the voter's policy.
`TestBugAVoterWhoseTicketIsSlowToComeIsLost` now has a ticket that takes 4 s, and is expected to fail. So is `TestATicketThatACutHoldsBackComesAfterTheSeal`, which is seed 700797 of the simulation:
the ballot came 27 ms before its gateway was cut off, and the ticket 3.9 s later.

**Gone with version 2's holds.** [These tests](../old-path-tests-ledger.md) guard against the same harm.

## Still there in version 3.1

**Found by** the outside check's `gateway`. A gateway was stopped 4 ms before a close, for 3 s. The seal came at 2,929 ms, and from 3,005 ms the gateway gave tickets for eight ballots that had been sent 3 to 26 ms before the close.
The other gateway had not dated them in time. Their voters were told `NotCounted`, and both results warn.

The simulation's seed passes since version 3, and that was taken for a mend. But a run still lapses after W, and a window of up to a minute adds nothing to that.

**No fix.** The seal cannot wait for ever, and any wait has a longer pause. The gateway could give no tickets after a pause, but then it would lose the voters whom a longer window saves. Nor could it take back one that is on its way.
The outside check has no allowance for this.

**Test.** `TestBugATicketThatAPauseHoldsBackComesAfterTheSeal` in `gateway/casting` is expected to fail. `TestALongWindowWaitsForATicketThatAPauseHoldsBack` is the same story with ten minutes to decrypt, and passes.
