# A piece that took over 15 s to upload could never be read

**Showed.** On real processes, with a poll of 3 of 5 and 1 Mbit/s from each member. The audit lacked 128 ballots though every disk was sound, and a member that was wiped could not rebuild the full batches.

**Found by** the tester of ballots, in the fourth session.

**Cause.** A gateway waited 15 s for a piece of any size, and each retry began from nothing.

**Fix.** It waits 2 s more for each ballot's worth of the piece, which lets four through a link of half a megabit. The member that repairs, and the Go client, wait longer in step.
A second tester found that an audit's own timeout still cut that short, at 500 kbit/s for 3 of 5. It now adds the same 2 s for each ballot of a batch, so a silent gateway holds it that much longer too.

**Cost.** If too many members are silent, a full batch is called unavailable after 57 s at 6 of 11, and after 143 s at a threshold of 4 or less. Such a gathering keeps one of a gateway's 64 turns for rebuilding for as long,
so operators that ask for a poll whose members are silent can delay others' repairs up to seven times longer than before. A client of version 2.0 still gives up after 30 s.

**Test.** `go test ./internal/net/pieces -run OnASlowLink`, `go test ./internal/net/client -run TimeToGather`, and `go test ./audit -run TimeToBeGathered`.
