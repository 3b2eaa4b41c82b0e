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
What is left to try is in the client: fetch one copy of the poll while its bytes move, and upload only where the stub has been answered. The test is `TestBugAnUploadAheadOfItsStubKeepsNoVoterAwaited`.
