# One organiser's slow poll could keep a gateway's whole window at a close

**Showed.** In a model of a starved gateway, a poll with 6,400 in line, whose batches each took 0.9 s, had all 30 batches of the next five seconds.
Another poll, sealed a millisecond later, had one voter in line and got none.

**Cause.** Closed polls obey the window, and the one that is sealed first always went first. An organiser chooses that time, and with one seat how slow its batches are.

**Fix.** While batches are held back, a poll that has had three since its close gives every other turn to the closed poll that has waited longest.

**Cost.** A long honest line whose time runs out first has only half the turns, while other closed polls wait. Many slow polls still delay another,
by about half a second for each. `rush-4` was not run again.

**Test.** `go test ./internal/node/gateway/line -run TestOneSlowPollDoesNotKeepTheWindowFromAnother`
