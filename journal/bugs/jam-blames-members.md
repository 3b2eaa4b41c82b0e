# A rush that the ledger could not drain blamed the members

**Showed.** Once a replica attested only [time in which it served nobody](swamped-ledger-excuses-a-committee.md), the polls that miss their window in `rush-4` failed as `DecryptionTimeout` again.
That names members who were working, and whom the ledger had told to wait their turn.

**Cause.** A share takes several calls. Each may be answered in under 2 s, as the replica's own errands were, and the share still be too late.
Besides, a spell had to take over half of the window from the close, and these polls are sealed only halfway through it. An outage counted from the seal; a spell did not.

**Fix.** A replica also attests a *jam*: sealed polls lack 200 shares or more, it has been swamped since they closed, and 20 more of their shares come at least every 10 s.
It need not stay swamped, since members who have heard that once go on waiting their turn. The jam counts only up to the latest 20.
A flood makes no shares lack, and dead committees send none, so neither makes one. It still takes k replicas. From edition 2, a spell that takes over half of the time from the seal on blames nobody, as an outage does.

**Cost.** A committee that is dead during a true jam is not named, since nothing tells it from the last in the queue. To stage one takes a flood, and polls that are paid for and lack 200 shares.
Members are still named in a jam of fewer shares, and if they alone are starved. The simulation has no swamped replica, so it checks only that the changed rule excuses nobody wrongly there.

**Test.** `go test ./internal/node/ledger/... ./internal/protocol/rules -run 'IsAJam|CannotDrain|SpellFromTheSeal'`.
`rush-4` was cut to 170 polls and 1,000 operators on two cores, on a busy machine. In one run before, 109 polls missed their decryption window, all as `DecryptionTimeout`. In two after, 84 and 130 did, all as `LedgerUnavailable`.
