# A page's stubs waited in line behind its own look-ups

**Found by.** Playing an outage again, once [gateways kept details in memory](voter-needed-the-ledger-before-a-stub.md).

**Showed.** With the ledger down, the page showed an election at once, and its voter cast it 5 s before the close. No stub reached a gateway until the ledger was back. The voter was lost, and the result was clean.

**Cause.** Over HTTP/1.1 a browser makes six calls to a site at once. Each contest asks whether its link has voted, and a closed one asks for its result. All those waited for the ledger, and the stubs waited for them. A ballot that a gateway holds keeps up to three connections too, so later contests and proxies waited for the first ones' receipts. A gateway's own TLS has HTTP/2, so this takes plain HTTP, or a proxy that lacks it.

**Fix.** The page keeps that line itself, in `net/connections.js`. A ballot with no ticket goes first, and so do the reads that it needs. If all six places are taken, a call that has waited half a second for the ledger is hung up on, and its caller tries again. The form also no longer waits a second for those look-ups when the gateway's list says that the ledger is out.

| Option | Why not |
|---|---|
| At most two look-ups at once | Held ballots alone fill the line, from three contests |
| End the look-ups when the voter casts | The same, and a holder's next ballot still wants its own |

**Cost.** A ballot that has a ticket may be sent again. Over HTTP/2 nothing changes.

**Left.** Other tabs of the same site share the six, and the page cannot see them. Nor can it tell the protocol of another site's `https` address.

**Tests.** `moduletest/connections.test.js`. `TestABallotOfContestsGetsItsTicketsWithNoLedger` casts seven contests in Chromium, but has no close to miss, so it passes without this fix, only later.
