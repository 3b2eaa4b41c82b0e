# With a gateway down, the seal of a poll with a long window was overdue

**Showed.** By reading. [promises.md](../../docs/promises.md) has the seal due 4 s after the close while a gateway is under a fault. With the default decryption window it came after 15 s, in every poll.

**Cause.** The [wait for tickets](gateway-lost-its-line.md) grew with the window, whether or not anybody was on the way.

**Fix.** It is 3.4 s with any window. It is longer only while a voter is missing whom a gateway has [named](slow-voter-lost-with-a-gateway.md).
The simulation showed that a gateway can die between naming a voter and giving the ticket. So another gateway takes the name back once that voter has been late there for 2 s, with no ticket.

**Cost.** With a window of under 112 s and a gateway down, the seal comes 0.6 s later than it did. Three tests that fix that instant now fix the later one, and a process test waits 16 s instead of 12.

**What is left.** If a named voter has left, the seal still waits 15 s, since nothing tells them from a slow one. `TestBugTheSealIsOverdueForAVoterWhoHasLeft` is expected to fail.

**Test.** `go test ./internal/node/ledger/holds ./internal/lab/sim -run 'TestBugASealThatWaitsForTicketsIsOverdue|Missing'`.

**Gone with version 2's holds.** [These tests](../old-path-tests-ledger.md) guard against the same harm.
