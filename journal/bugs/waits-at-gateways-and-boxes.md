# Four waits at gateways and boxes

**Open.** Reviews had found the first three by reading, and a large run showed the last. The second is mended. Each of the others has a test that is expected to fail.

## A flood over HTTP/2 holds seals

A gateway clears no poll while bytes from before its close wait to be parsed, for up to V. `TestBugAStrangersFloodOverHTTP2PassesForWaitingVoters` shows that this holds for a connection with no voter in 500 requests. It tests the reader alone: a whole gateway also has to be short of processors, which simulated time cannot be. That 32 such connections use up the memory for reading ahead has no test.

Not waiting for such a connection would lose the first voter behind a proxy, with no warning. To read less ahead of it would date that voter late. Their stub cannot be told from the flood until all before it is parsed, so this stays open.

Every connection of HTTP/2 [is now sorted](../stubs-wait-aside.md#on-tls-and-behind-nginx), so a gateway could tell that none of its waiting requests is a voter's. That was weighed, and not built. A stub that came while such a connection waited for its turn would hold no seal, and the stranger need only flood it with false stubs.

## Ballots that boxes refuse keep others waiting

A store that every box refuses is repeated for W, and kept its part of the gateway's window. In what is now `TestBallotsThatBoxesRefuseKeepNoOtherPollWaiting`, 300 ballots of a poll that had filled the quota made another poll's receipt take 2.9 s.

To free the window at the first refusal would lift its bound just when boxes lag and refuse for a moment. To drop the ballots at once would lose those whose voters have left, since a box's `Overloaded` does not say whether it will last.

**Fix.** A store that is refused for a quota leaves the window, and is still repeated. Its polls get no room at that gateway meanwhile, so no more pile up, and at most one more window is set aside so.

## Calls wait after a cut

[The fix for TCP's backoff](calls-wait-for-tcp-backoff.md) needs the kernel's count of resends. Without that, calls failed for 31 s in `TestBugCallsWaitOnACutConnectionThatTheKernelDoesNotReport`. Quicker pings would also end connections that are only slow, and their uploads.

## A large box is slow to be level

It must fetch and check every ballot, and the promise allows only 30 s and the reading of its own disk. No code can keep that on every link. In `TestBugABoxWithMuchToFetchIsNotLevelInThePromisedTime`, ballots that need 40 s of the link took 76 s. The ciphertexts of open polls are fetched first, and so twice. Those of polls that have ended no longer are.
The test then took 35 to 65 s, by how many the box had signed for. It now owes them all, and takes 68.5 s. Its link is full throughout, and brings 2.2 MB for 1.3 MB of ballots. How much of the rest is the log, and how much is ballots that two boxes both sent, was not measured.
