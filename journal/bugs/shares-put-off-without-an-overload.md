# Members put their shares off, and a poll could fail though they were live

**Showed.** By reading. A poll is promised to complete if t members are each live for 5 s after the seal. But polls that were held open to the last moment had their
shares put off by up to a minute, and their spares waited an eighth of the window before they even asked.

**Cause.** In version 2 a share with no anchor was twenty times the work, so members took polls in turn when the ledger told of an overload. Two earlier fixes only narrowed
that: a rush alone was no longer enough, and then [nor was one replica's word](one-replica-made-up-an-overload.md).

**Fix.** The rule is gone, with the asking of k replicas that guarded it. A share is prepared before the close, and 7% of its work is left for after it. The first t + 2 members
answer at once. A spare, for a dealing too, goes uncalled after 3 s, where the ledger could keep it for 30. A crowded replica still [serves members poll by poll](shares-wait-behind-every-poll.md).

**Cost.** A close that takes over 3 s gets every spare's share as well. Hundreds of polls of version 2 with no anchors, sealed at one instant, could all miss their deadline
if their members shared processors that fell short. Such polls exist only until the first epoch after an upgrade has ended.

**Test.** `go test ./internal/node/operator/seat -run 'FiveSeconds|SealedTogether'`. The two `SealedTogether` tests could pass only if members waited for longer than the promise allows.
They now play polls of version 3, from 30 s before the close, with the same processors, seal and window. The second allowed two polls in three to miss, and now allows none.

**Open.** A second reader found that those processors no longer fall short: with the time before the seal, half as many suffice. With an eighth fewer than that, all 300 polls miss, and these are of version 3.
That is in the test's model, where every seat gets an equal part of the processors. `TestBugPollsSealedTogetherAllMissIfProcessorsFallShort` keeps the old limit, at four fifths of what suffices.
Putting the boxes' real line into that model changed nothing: all 300 still miss, since the 2,100 shares that are being prepared advance together.

**Tried, and not kept:** the two eager spares prepare only after the t members that are needed, in the last quarter of their time. These are the polls that miss, of 300, in that model.

| Processors, in the test's unit | 0.40 | 0.36 | 0.32 | 0.28 | 0.24 |
|---|--:|--:|--:|--:|--:|
| The test, whose seats all have one seed | 0 | 300 | 300 | 300 | 300 |
| with spares last | 0 | 0 | 0 | 300 | 300 |
| A seed for each seat | 0 | 0 | 300 | 300 | 300 |
| with spares last | 0 | 50 | 141 | 195 | 300 |

It would pass the test, but only moves the edge, fails polls that complete today, and puts the spares' work into the voters' last rush.

**Narrowed in version 4.** Spares stand down when processors fall short, and a small box begins with fewer places. [The figures](../members-at-the-boxes.md#when-processors-fall-short) show that the edge has moved, and is still there.
