# A voter who was slow, or had left, was lost with their gateway

**Showed.** In [the review of tickets](review-casting.md). A gateway says "in line" near the close, and dies. A voter who had left, or who reached a second gateway after the seal, was not counted. The result warned.

**Cause.** The voter was told "in line" while only one gateway had the ballot. And the survivors did not know whether the dead one had anybody in line, so the seal waited blindly, for as little as 2.8 s.

**Fix.** A client says "in line" only once two gateways had the ballot before the close. Each holds the poll for it, so that promise rests on no timer and needs no voter. The second upload was made already.
For a voter who has only a ticket, a gateway names them to the replicas before it gives it, in a poll's last seconds. If it fails, the seal waits up to 15 s for a named voter who is not counted, and 3.4 s otherwise.

**Cost.** "In line" is shown a second later, so most voters see only their receipt. With one gateway of two down, or in the last second, it is not shown at all.
With a decryption window of over 34 s, in the last 3.4 to 15 s before a close: up to 20 calls a second from a gateway to each replica, and a ticket comes up to 0.2 s later. That was not measured in a rush.
A gateway that fails in that moment has given no ticket. In `gateway-at-close` with the toy profile and the default window, 2 of 1,080 ballots were lost so, and 10 in all, against 11 with a window too short for naming. None had been told "in line".

**What is left.** This brought [a bug of its own](cut-off-gateway-names-nobody.md), with a gateway that is cut off from the replicas.

**Rerun.** The outside check's `gateway`, `gateway-cut`, `gateway-term` and `slow-open` passed, as did those two runs. With the standard profile on three crowded cores, `gateway-at-close` lost nobody who was owed, but failed: four polls made no key in time.

**Test.** `go test ./internal/node/ledger/holds ./internal/node/gateway ./internal/lab/sim -run 'SlowVoter|WhoLeaves|WhoLeft|Named|Missing'`, and "a voter is told that the ballot is in line only when" in `web/moduletest/gateways.test.js`.
`TestBugTheSealDoesNotWaitForASlowVotersTicket` is unchanged, and passes by the 3.4 s alone; the others need the naming, or the second gateway.
`poll.txtar` now expects "Sent" from a healthy network, and `resend.txtar` expects "In line" with two tickets. The module's test of a place that is lost and regained now gives a ticket.
