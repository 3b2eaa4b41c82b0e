# A review of stubs that wait aside

Somebody who had not written them read [the sorter](../stubs-wait-aside.md) and the changes beside it, and tried them on real nodes, with version 4.0 as the control. The machine was very busy, and each crowd in the table is one run.

## Found

- [Five faults of the sorter](sorter-and-other-clients.md), all mended.
- **Three tests of crowds had become easier.** The model sorted requests whenever a handshake cost nothing, so they no longer tried reading in order, as behind nginx. A case now says if it is sorted. They play both, and pass. The expected failure has its first workload again.
- **`TestBoxesProveARushToItsMembers` shut its members out of one box, and not all.** Each call of `Shun` takes the place of the last.
- **`TestAPollsDealingsLeaveTogetherWithItsLast` had lost its dealings that come 100 ms apart.** They are back, at a box whose checks take time. An idle box no longer waits for them, by design.

## What held

| Tried | Result |
|---|---|
| 400 connections of random lawful frames: a table that is resized, CONTINUATION, padding, priorities, trailers, `Expect`, resets and settings | All 18,541 answers were on their own streams, as in 4.0 |
| 1,500 such connections with damaged frames | The gateway served on |
| curl, Node, nghttp, and h2load with 2,000 streams on each connection | As in 4.0, after the mends |
| 10,000 voters in 3 s, 4 s before a close, through HAProxy 2.6 to two gateways on one core | All counted, and the tallies were right |
| 12,000 voters who came from 7 s before a close to 2 s after it, at eight gateways on one core | Nobody who began after the close was counted. Nobody was lost who began over 0.31 s before it. The results warned |

The seal that is held past V, the receipt from one replica, the later questions about voters who linger, the ration of room and the turns at a request's end were read, and ran in those crowds. Nothing was found.

## Leads

- **Through Caddy 2.6, the crowd of 10,000 lost voters in five runs of nine, and with version 4.0 in one of six:** 487 to 1,838, against 320. None had a ticket, and every result that was read warned. Caddy shared two full cores with the voters, and in the worst runs few stubs reached the gateways, so it was most likely the limit. The two pairs that were run in turns lost nobody. It may be that room is now given sooner, so that uploads take a slow proxy's time from stubs. Try it with cores to spare for the proxy. [That proved to be so](room-for-all-behind-a-slow-proxy.md). In one such run the headline was that no voter is known to have been lost.
- A sorter whose memory is full stops reading, so the stubs behind it are dated late. That was not tried at its real size.
- Headers of over about 70 KiB end their connection, since the sorter writes them out in full. Version 4.0 answered 431 if they were well compressed. The client has been told the limit of 64 KiB.
- A few bytes can name 128 KiB of headers on a closed stream, which the sorter writes out and drops. That cost was not measured.
- A pause of a gateway while stubs wait aside was not tried.
