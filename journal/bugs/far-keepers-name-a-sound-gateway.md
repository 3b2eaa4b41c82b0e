# Far keepers have a sound gateway named

**Found by.** A sweep that checked [another fix](cut-after-the-last-knock-at-the-link.md), with real nodes on simulated time.

**Showed.** Each keeper's machine had a lag of 140 to 190 ms. So a round trip took 300 to 400 ms from a gateway, and 580 to 780 ms between keepers. A poll got its key in its last seconds, and the result named a gateway as out of reach, though the voter was counted. It needs no cut.

**Cause.** While a look-up waits, the gateway asks Q replicas for a checkpoint, and allows a quarter of a second and four of its own round trips. In all 13 late checks that were traced, the checkpoint had not come in that time (1.53 to 1.85 s), and the boxes were in reach. By reading, a replica first passes a read barrier and gets a cosigned checkpoint. Those take round trips between keepers, which the allowance knows nothing of.

**Not mended.** No fix was tried. A longer allowance would let a true stall of the keepers lose a voter with no warning, which is worse than a needless one. The gateway could learn how long a checkpoint usually takes, but must not learn that from a stall or a liar.

**Test.** `TestBugFarKeepersHaveASoundGatewayNamed`, which is expected to fail. It did in 20 runs of 20, on all 40 networks, each time for the warning alone. Voters keep coming while the key is made, so one finds each gateway with no copy. With one voter a gateway, edition 5 showed the bug in only 1 run of 8. A first version gave every poll 8 s, and mostly failed for the wrong reason: the key came too late to vote.
