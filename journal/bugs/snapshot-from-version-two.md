# During an upgrade, a snapshot that broke once began again from nothing

**Showed.** An upgraded replica fetched a snapshot from peers of version 2.0, over a link that broke every few kilobytes of history. It never came back, where version 2.0 did.

**Cause.** It told the peer how much of the state it had, in a parameter that version 2.0 ignores. It then read the state, sent again, as history, and so had to throw away
all the history that it had staged. Only early builds of version 2.1 had the fault.

**Fix.** To ask for less than the whole is a request with a name of its own, which an earlier version refuses. The replica then asks for the whole state, and keeps its history.

**Cost.** One refused request for each attempt at an older peer.

**Test.** `go test ./internal/node/ledger -run TestHistoryResumesFromPeersOfVersionTwo`
