# A starved gateway sent all its lines at the close

**Showed.** 300 batches were under way at one instant. In `rush-4` the next 5 s brought under 400 receipts.

**Cause.** Closed polls were exempt from the window that holds batches back.

**Fix.** They obey it, but go first and have at least 24 places. Short lines go before long ones, so that their polls are sealed and decrypted meanwhile. A swamped ledger narrows the window too.

A first try had six places, and served long lines last. It failed `rush-tight` three times of three, twice by losing owed ballots of the largest poll, where version 2 passed each time. So a long line now always keeps a quarter of its batches under way.

**Cost.** See [the runs](overload-fails-polls.md).

**Test.** `go test ./internal/node/gateway/line -run 'TestBugAStarvedGateway|TestALongLineKeepsMoving'`.
