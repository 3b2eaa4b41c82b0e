# A pause left its voter no time to be counted

**Mended.**

**Showed.** [`outages`, with packets of 1,500 bytes](../the-day-on-shards.md#real-power-cuts), lost 19 owed ballots. All keepers had been out for 8 s before a close, and the seal came 7.5 s after it.

**Cause.** It was not for want of capacity. In those 7.5 s the network counted about 10,000 ballots, of which only 1,660 were for the closed polls, and those polls' receipts had thinned to a trickle in the last second.
A history has no pauses, so the rest is from the code, and from a model of one gateway's core and queue that shows the same loss.

- A pause could take nine tenths of the time until the seal's last moment. Of 7.5 s that leaves 0.75, and a voter who was back needed about 1.6.
- A pause was never cut to under half of what the whole crowd needed. Five sixths of that crowd were in open polls, and could have waited.

**Fix.** W is first taken off the time that is left. And the floor counts only the voters whose pauses have been cut short. Those still come back at no more than twice the usual rate, so a crush at one close is paced much as before.

| In the model, with the seal at | 7.5 s | 10 s | 15 s |
|---|--:|--:|--:|
| The last voter is counted at | **8.3** | **10.3** | 14.1 |
| With W taken off, alone | **8.1** | 8.3 | 12.1 |
| With the new floor, alone | **8.1** | **10.3** | 14.1 |
| With both | 5.4 | 7.6 | 12.1 |

**Wrong guess:** that open polls took the closed ones' turns. Giving closed polls half of the queue's room gained nothing, and pacing their voters as a crowd of their own gained 0.2 s. Neither added anything to the fix, or was kept.
The pauses that did the harm began before the close.

**Test.** `go test ./internal/node/gateway/awaited -run ACrowdInOpenPolls`, which is that model.
