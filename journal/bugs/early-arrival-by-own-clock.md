# A gateway that had just started judged a ballot's arrival by its own clock

**Showed.** In the outside check, once, a gateway was restarted at a close with its clock 5 s behind. It put in line,
and had counted, a ballot that was first sent 131 ms after the close. A fast clock would call a timely ballot late.

**Cause.** A poll is not fetched until k replicas have told the time, but a ballot that came before then was stamped
at once with the estimate of ledger time. That was still this machine's clock.

**Fix.** Such an arrival is kept on the monotonic clock. It is turned into ledger time once, when the poll's lane
opens, and both the lane and the voter's request go by that one reading.

**Cost.** None.

**Test.** `go test ./internal/node/gateway -run TestAnEarlyArrivalIsJudgedByLedgerTime`, with a slow clock and a fast one.
Both fail without the fix. The outside check's case is `ONLY=clocks make blackbox SEED=130127`.
