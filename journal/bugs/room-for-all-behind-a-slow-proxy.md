# Behind a slow proxy everybody had room, and uploads kept stubs from their dates

**Found by** [a review of stubs that wait aside](review-of-stubs-that-wait-aside.md), as a lead. It was worse than in version 4.0.

**Showed.** 10,000 voters came in 3 s, 4 s before a close, through Caddy, which shared two cores with them. Up to 1,141 were told `TooLate`, with a warning.

**Cause.** Room went by the gateway's queue, which sees only uploads that arrive. In the first 4 s of one run 6,200 stubs were all given room, while 950 uploads came. The rest were in the proxy, and others' first stubs were behind them.
Version 4.0 had the same fault. But its gateways read in order, so they soon fell behind, and then gave little room.

**Fix.** Near a close, and until it, a poll may have 256 voters at a gateway with room that they have yet to use, and as many more as have used it in 2 s. Room is used when the ballot comes, or the log has its row. A voter counts once, and for 6 s at most, so nobody can keep the rest waiting by repeating stubs.

| Voters lost, of 10,000 | Runs, mostly in turns, on a crowded machine |
|---|---|
| Version 4.0 | 0; 0; 907 |
| Before | 936; 1,141; 778; 190 |
| With the fix | 0; 0; 0 |

With four cores for the proxy and the voters, four runs each of the first two lost nobody. The last row's build also had [the later changes to the readers](../stubs-wait-aside.md#on-tls-and-behind-nginx), which do not bear on plain HTTP/2.

| Weighed | Why not |
|---|---|
| Give little room while stubs wait aside | In the worst runs none waited, and the gateways were a quarter idle |
| Give room by the uploads of the last second | That bounds a rate, and not what is under way. Half of all room goes to voters who upload elsewhere, so a tight bound would throttle a sound network |

**Cost.** A crowd that begins all at once near a close is paused for its first second or so. One whose every upload takes over 2 s gets a few hundred places a second at each gateway, until the close.
Small polls' voters upload without asking, so this does not hold them back.

**Tests.** `room_test.go` in `gateway/awaited`.
