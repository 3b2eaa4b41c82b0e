# In an overload, members threw their anchors away

**Showed.** In a profile of `rush-4` at half size, with seven anchors to a poll, nine tenths of the work on shares after the seal was on plain ones, and 113 of 151 polls missed their deadline.

**Cause.** Slowness was taken for failure, in four ways.
- A share that had not shown in the log was made again, and without its anchor, at twenty times the cost.
- Halfway through the window every spare gave a plain share uncalled.
- A member heard of a rush only by probing, which it does not do while its watch speaks. So most did not know that they should take turns.
- Every backup published while the first one's write was waiting.

**Fix.** A share is kept, and sent again as it is until it is refused. The word of a rush comes with the watch. In an overload spares wait for the ledger's call until the last eighth of the window,
and a backup waits a second. Polls that lack anchors go later than those that have them.

**Cost.** A member that a replica has given a false anchor needs one more try. In an overload a dead publisher costs a second. A member holds its share's proof in memory until the poll ends.

**Test.** `go test ./internal/node/operator -run TestAShareThatHasNotShown` and `go test ./internal/node/operator/seat -run 'Overload|SealedTogether'`. The simulation keeps a share too, but has no overload.
