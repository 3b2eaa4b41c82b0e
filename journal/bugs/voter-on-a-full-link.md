# A voter on a full link was given up in the middle of an upload

**Found by.** An independent test of the clients, on real processes at 59448e17.

**Showed.** With five gateways, no fault, and a lossless link with a round trip of 0.5 s, the chair closed each poll once its voter had a ticket. At 32 kbit/s 7 voters of 8 got `NotCounted` while they were sending, and at 48 kbit/s 3 of 8. The results warned.

**Cause.** There were two. A first upload leaves beside its stub, so it shows no ticket, and its bytes did not count as the voter's. And an upload counted only at the moments when its bytes came. A full link queues 3 s of them, so one lost packet is a silence of over W, and the stubs that should have covered it wait in the same queue.

**Fix.** An upload keeps its voter awaited until it has come or broken off. It is theirs if it shows their ticket, or comes from the address that first brought the stub.

| Tried or weighed | Lost, of 8 at each of 32 and 48 kbit/s |
|---|---|
| Before | 6; 3 |
| Any upload's bytes count as they come | 7; 0 |
| An open upload counts | 0; 0 |
| Any open upload counts, whoever sends it | Not run. A stranger who guesses a header could keep a vanished voter awaited |
| Raise the policy's cap of 4 s on an upload's time | Not run. It would not help 3.0's clients, and a slow liar would hold voters for longer |

**Cost.** A voter who vanishes in the middle of an upload, with no end to the connection, now counts as one who stalls, and holds the seal for V in place of W. So can a stranger who shares a vanished voter's address. A gateway keeps one address for each ballot that it awaits.

**Test.** `TestAnUploadThatIsHeldUpKeepsItsVoterAwaited`. The stranger in `TestHowLongASealWaitsForAnUpload` used the voter's own connection, and did just what a real voter does. It now has an address of its own, and the same limits.

## What is left

An independent test of this fix, with three gateways and links of 32 to 64 kbit/s, still lost 4 voters of 12 over plain HTTP, and 16 of 24 over TLS. Half of those tried were changes. Every result warned.
Its packets show why. The client has asked every gateway for the poll, so the link is full of answers that it no longer wants, and of handshakes. The first upload then goes to a gateway that the stub has yet to reach, and the one that gave the ticket hears nothing for W.

Tried: any open upload holds its poll, until W after it ends. That lost 2 of 12 over plain HTTP, and 8 of 12 over TLS, where a run beside it without the change lost 9. It would also let a stranger hold any seal, so it was not kept.
The test is `TestBugAnUploadAheadOfItsStubKeepsNoVoterAwaited`.

## In the client

Four changes were tried in the Go client, with real nodes on simulated time. The machine's kernel had no `netem`, so **the link was a model**: one queue each way at 32, 48 or 64 kbit/s, a round trip of 0.5 s, ten segments in flight for each connection, and no loss. HTTP/2 had a TLS handshake's bytes, but no TLS. There were three gateways, and the chair closed each poll once its voter had a ticket. Half of the voters changed a vote from another device.

- **A.** Ask no other gateway while an answer's bytes move, for up to 15 s.
- **B.** On a slow link, upload only where the stub has been answered.
- **C.** Ask no other gateway in a question's first 4 s. A probe fails after 0.85 s, before any byte has come.
- **D.** Write an upload's first KiB apart. This was a cause that nobody had seen: a frame of HTTP/2 is read only once it is whole, and 16 KiB take over W at 43 kbit/s or less. Until then the gateway cannot tell whose upload it is.

| Lost, of 12 first votes; and of 12 changes | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Before | 0; 12 | 4; 12 |
| A | 0; 8 | 3; 12 |
| B | 0; 12 | 10; 12 |
| A and B, which was the plan | 0; 10 | 12; 12 |
| A, B and C | 0; 0 | 4; 12 |
| A and C | not run | 0; 9 |
| D, with or without A | not run | 3; 12 |
| **B and D, which were kept** | not run | 0; 12 |
| A, C and D, with or without B | not run | 0; 4 |

B and D apply where the measured link needs over W for the ballot. With first votes alone, the kept code lost 0 of 48 over each protocol, against 2 and 11 before. Its test is `TestAnUploadOnAThinLinkKeepsItsVoterAwaitedFromItsStart`, and it costs such a voter one round trip near a close.

A and C were not kept, though they save most changes. They let one gateway hold a reader: with them seven tests of the client failed, among them `TestAReadGetsPastThreeHungGateways` and the tricklers of `TestASlowLinkCostsOnlyTime`.

So a change from another device is still lost: it fetches a whole ballot after it has its ticket, and its notices wait for answers that are queued behind that. Fetching only that ballot's stub would take a new message. A browser does not let the page do D, and B alone is worse, so the page is unchanged.
