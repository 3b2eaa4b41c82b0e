# A voter whose ticket is slow to come can be lost with its gateway

**Open.**

**Showed.** By reading, in [a review](review-2-casting.md). 240 simulated runs with a gateway that is slow and then dies did not show it, since no link there delays a ticket.

**Cause.** A gateway names a voter at the close, gives a ticket, and fails. The answer is slow, so the voter has gone on to a second gateway, and is late there.
After 2 s that one [takes the name back](seal-overdue-for-tickets.md), and the voter has only the 3.4 s for which a seal waits for anybody. They were not told "in line", and the result has the warning.

**Fix.** None was made. This voter looks like one whose gateway died just before it gave the ticket, as some do whenever one dies in a surge. To wait for both would make that seal 11 s overdue.
A client could gain 1.4 s by showing a ticket at once where it has been called late, at the price of more uploads in a rush.

**Test.** `STRICT=1 go test ./internal/node/ledger/holds -run TestBugAVoterWhoseTicketIsSlow`, which is expected to fail.
