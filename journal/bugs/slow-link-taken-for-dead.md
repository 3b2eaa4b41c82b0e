# A thin link was taken for dead boxes

**Found by** an independent test of the ballot's path, on real processes and a link shaped by the kernel.

**Showed.** A gateway reached seven keepers at 10 Mbit/s, and 400 voters came 10 s before a close. The link needed 60 s, and had 130. Yet 372 to 400 were lost, and 156 MB were sent where 67 would do.
A box at 6 Mbit/s that had lost 20 MB was sent 100 MB, and never caught up.

**Cause.** Work was timed by its length. A late store was sent to every box, its probes waited behind its own bytes, and after 3 s it was dropped and begun again. A late fetch was repeated at every peer, and dropped after 30 s.

**Fix.**

- A box reports a store's bytes as they come. While they do it is neither suspect nor out of reach.
- A spare box is asked only if the spares could finish the store, and not while more boxes are slowly taking bytes than could be lying. So liars cannot hold a store up.
- A gateway sends a shard only what its link has been shown to carry in 2 s, and 16 ballots at first. A store whose first word expires before its last is halved.
- A second box is asked for other rows than the first, in portions that follow the link.
- `hedge.WhileMoving` ends a transfer only when it stands still. Fetches of ballots, old batches, keys and frozen sums use it, and so do auditors' downloads. A follower of the log that has got nothing yet waits longer at each round of the replicas.

**What failed.** Reports and restraint alone sent up to 2.4 times the bytes, and at 1.2 Mbit/s still lost every voter. With 256 ballots under way, the boxes' words for one store came over 10 s apart, and expired. Asking again only for those words did not mend that.
Letting the window shrink to one ballot was rejected by reading: a ledger that is merely far would then get one ballot a second.

**Result,** one run each: 400 of 400 in 59 s, with 71 MB sent. The box was level in 54 s, and was sent 40 MB, since it fetches ciphertexts first.

**Cost.** A gateway's first crowd, and a box's first large fetch, take one more round trip. If more boxes hang than there are spares, the spares are asked after 1.5 s, and not 0.25. Boxes of version 3.0 give no reports.

**Elsewhere.** Relayed reads, replicas' blobs, hand-ins and beats [had the same mistake](fixed-waits-on-thin-links.md).

**Tests.** `TestACrowdIsCountedOverAThinLink` and `TestABoxCatchesUpOverAThinLink`.
