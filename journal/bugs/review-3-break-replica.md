# Breaking the third round's fixes: the gate, elections and the store

**Attacked, and held.**
- The vote that the gate no longer writes. Its value is what it was, so all rests on a start making durable what it reads.
  `TestWhatAStartReadsAfterAKillOutlastsAPowerCut` kills at each operation of a start and a vote, starts again, and cuts the power.
- `tryWithout`, and no campaign while a vote is written: by reading, and with new schedules of the core, slow and hung disks among them. A disk that hangs holds back only its own replica.
- The deaf leader's fall. In the core, every replica was paused at random for up to 1.6 s, with writes of up to 1 s and round trips of 200 ms: 4 elections in 240 minutes, with the rule and without.
  Five real replicas, 200 ms apart on crowded cores, held none in 95 s of load.
- `openFolders`, and the mark on a blob, by reading. The outside check passed an upgrade from version 2.0 and back, a deaf leader, power cuts, resets, a bar and a stuttering majority.

**Found and mended.**
- [A snapshot's tables were not durable on a disk with no hard links](copied-snapshot-is-not-synced.md), and [proposals were taken for silence](proposals-taken-for-silence.md). The fixes had brought both.
- The three that [the review](review-3-replica.md) had only read: [a plan applied again](plan-applied-after-a-start.md), [the keys folder's lock](keys-folder-is-not-locked.md) and [the scrub](scrub-always-begins-at-the-first-blob.md).

**Left.** [The gate's wait for a failed peer](gate-waits-for-a-failed-peer.md). A shorter wait for the log alone would leave the wait for blobs, and to call those off takes a new mechanism in the gate and both drivers.
The ballots that were lost to a reset at a close are [the known outage](outage-that-outlasts-the-seal.md).

**Changed tests.** Two lost their `bugtest.Open` and nothing else. The simulation's disks gained a least delay, which is zero in every earlier test. All are as strict.

**Not tried.** Real power cuts, a real file system with no links, thin links on real processes, and a full rush.
