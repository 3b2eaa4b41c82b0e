# Shares were put off in a rush that was no overload

**Showed.** By reading: after any 34 polls of 6 of 11 closed together, one that was held open to the last moment had its shares put off by up to a
minute. The promise covers members that are live for only 5 s after the seal.

**Cause.** Members took a replica's `rush` for an overload. It only says that 200 shares are about due, and the word that a member had was
from the close, up to five minutes before.

**Fix.** A replica must also have said, since the poll's close, that it is swamped.

**Cost.** In a true overload the promise is kept for a poll that has its anchors, whose shares now begin within 4 s. For one that lacks them it is still broken,
though [no longer on one replica's word](one-replica-made-up-an-overload.md). The wait is at most three quarters of the time that is left, and a minute. To end that, the wait would have to be under 5 s, which
is too short to take hundreds of such polls in turn: see `TestPollsSealedTogetherDoNotAllMissIfProcessorsFallShort`.
It is broken for the spares of any poll too. They wait an eighth of the window, and at most a minute, before they ask whether they are needed, and the ledger may keep them until 30 s after the seal.

**Test.** `go test ./internal/net/ledgerclient -run TestBugARushThatTheLedgerKeepsUpWith`. What is open:
`go test ./internal/node/operator/seat -run ThatIsLiveForFiveSeconds`.
