# Fifth review: the gate's last two changes, by somebody who did not write them

**Question.** After [giving up on a silent peer and calling off a copy](gate-waits-for-a-failed-peer.md), and [the changes for thin links](thin-link-never-catches-up.md), can a replica with an old or empty disk open without a confirmed entry or blob? No way was found.

**By reading.**
- Giving up is `startGate`, which forgets all that was learnt, as the timeout did.
- A copy that is called off is reported to nobody, so `hasBlobs` stays false. The next copy waits for that report, and is from the open majority that the marker needs. A blob is indexed only after its fsync, so the next copy skips none that the first left half done.
- Both need a majority of the others without the failed peer, so they never act with three or four replicas.
- `Arriving` moves only timers. An append is dropped only if one with the same term, index and length is still queued, and raft may lose any message.

**On real processes.**
- 117 times one replica of five came back with an old or empty disk on a slow link, while a peer was paused, cut off, killed or wiped. It was killed as soon as it opened, within 2.6 s each time, and its files had all six dealings that it had lacked.
- Four minutes of writes, polls and watches, with 18 faults among five replicas, lost nothing.
- At 2 Mbit/s a replica that had been killed, paused or wiped was ready after 15 to 21 s.

**Simulated,** on new seeds, with no failure: 15,000 schedules of the core from seed 77100000, and of the whole network 7,200 plain and 6,800 harsh ones.

**Tests.** They fail without the calling off, `Arriving`, the receipts within a frame, or the dropping of copies. But with `waitsInVain` taken out, every test of `internal/lab/sim` and of `replica/core` still passes: the two that are named for it need only the calling off.
