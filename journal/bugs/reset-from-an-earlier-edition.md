# A reset from a copy made before the upgrade never opened

**Found by.** An independent test of version 4.0.

**Showed.** A network was upgraded from 3.1, named its keepers and replaced one. It was then reset from a copy made before the upgrade. Every step succeeded and every floor moved, but the leader could never log the charter. A second reset ended the same way.

**Cause.** For a copy of an earlier era, the plan takes the present charter's settings. Those had `parties`, which edition 4 refuses, and edition 5 cannot begin until the charter is logged.

**Fix.** The plan leaves out the settings that the copy's edition lacks, and says so. It also puts its charter to the copy's rules, so that no plan is written that the copy would refuse. That showed a second slip: the plan took the copy's era from before its last, unapplied entries. A network that is stuck needs only another reset: that was shown on one which 4.0's programs had left closed.

**Cost.** The keepers must propose the names, `parties-only` and `dormant-after` again. Until then any staked operator can be drawn, as when the copy was made.

**Not chosen.** The charter could have begun edition 5 itself. That changes edition 4, so a replica of 4.0 would part from the others.

**Test.** `TestALossFromACopyOfAnEarlierEditionOpens`.
