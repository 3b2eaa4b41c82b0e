# An overload left no time for the tallies of polls that it held open

**Showed.** When processors were too few for the anchors, some 300 polls were held to their last moment and sealed together. Most then missed their window, with every acknowledged ballot in them.

**Cause.** The first half of the window always went to the lines, however much the tallies would need.

**Fix.** An early release. Replicas press for such polls a few at a time. A gateway gives way on the word of k, if it is short of processors and its lines would not drain.
Its release counts those whom it leaves, and the poll is marked as cut short. That helps, but [does not end the bug](overload-fails-polls.md#with-early-release).

A review by another mended three faults in it: the first edition took the new field in a report, a line that was given up still held the seal by its tickets, and polls with a day to spare could get others pressed.
It also had a line given up that only waited for the ledger, or because other polls had stalled. Only lines that wait for processors count now; [a later review](review-4-gateway.md) mended one fault in that.

**Cost.** In such an overload about a fifth more voters in line are lost. They are told `NotCounted`. A release has a new signed field, so version 2.0 cannot audit a poll that had one.

**Test.** `go test ./internal/node/gateway/line -run 'GivesWay|GivenUp'`, `go test ./internal/node/ledger/holds -run 'Press'`, and `TestAudit` for both verifiers. The simulation has no overload, and never presses.
