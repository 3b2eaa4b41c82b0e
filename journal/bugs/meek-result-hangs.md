# Ten ballots by Meek's rule took two minutes, past the timeout and signals

**Showed.** With 44 candidates and 36 seats, `results` took 115 s.

**Found by** an independent test of the clients.

**Cause.** The search of ties converged afresh at each of its 20,000 steps, though they reach only 4,497 positions. Each of 1.4 million passes made its numbers anew. Nothing took a context.

**Fix.** A position's balance is kept, in Go and in both counts in JavaScript, and Go's passes share their numbers. That count takes under 2 s on one core, and stops with its context. A bound on passes was not chosen, since it would leave undecided what is decided today.

**Cost.** Up to some tens of megabytes during a search.

**In JavaScript** the count kept the thread, so no signal could fire and a page froze. It now gives way every 50 ms, between two steps, and stops with its signal.

**Test.** `go test ./internal/count -run TestALongSearchOfTies`, and `TestRankingsAndPlans` in `web/moduletest`.
