# One gateway's failure at the close lost the voters in its line

**Showed.** A gateway was killed, paused, cut off or restarted near a close. Voters whom it had told "in line" got `NotCounted`: up to 55 in a poll of 200, with another gateway well.

**Cause.** Only that gateway knew that the ballot had come in time. The next one called it late, and had released the poll already. The seal followed 1.5 s after the failure. A stopping gateway dropped its line after 3 s.

**Fix.** "In line" is signed, and any gateway honours that ticket until the seal. A poll that a gateway has failed waits for tickets, and then for as long as a gateway has such ballots in line or on their way.
A stopping gateway serves its line first, and one that wakes from a pause after the close promises nothing. Version 2.1's `sealing.md` has the rule. The ledger's rules and the log are unchanged.
The other design, a second copy near the close, was not built: the copy can be a millisecond late, it trusts the phone's clock, and it doubles the uploads at the peak.

**Cost.** One signature for each "in line". A poll with a lapsed gateway is sealed 2.8 to 15 s after its close, where it was at once or 1.5 s; that is every poll, while a gateway is down. A gateway may take 30 s to stop.
In one run each of `gateway-at-close`, on a busy machine, the seal came 2.86 s after the close against 1.40. Of 1,080 ballots, none that was told "in line" was lost; 12 got `NotCounted` before.
19 against 22 were lost in all: the rest were sent at the last moment, and told "in line" by nobody.

**What is left.** A voter who leaves, or a client that drops the ticket, is lost with the only gateway that had the ballot; the result warns. A lying replica can skip the wait, and a lying gateway can release on its line, as before.

**Test.** `go test ./internal/node/gateway -run 'TestBugOneGatewayLosesItsLine|Ticket|Stopping'`; the first now demands that all are counted, not only a warning. `TestOneGatewaysFailureLosesNobodyInLine` and `TestAGatewayThatStoodStillPromisesNothing` in `internal/lab/sim`, and three mutants.
The lab's checker no longer excuses a ballot that was in line at a struck gateway, unless that gateway releases falsely.
Two tests of `holds` that fix the instant of a seal after a lapse now fix the later instant; `TestALongDeadGatewayDelaysNothing` is renamed, since it does. The simulation's two checks of who is left in a line count only ballots that came to that gateway in time, as all in a line did before.
