# One replica that stopped applying held dealings for 5 s, and members were blamed

**Showed.** In the simulation's harsh seed 9115193, where a liar also took part. Then with no liar: one replica of three stops applying as a poll is drawn, and the other two are a quorum throughout.
With a key window of 3 to 5 s, 14 polls of 100 failed as `KeyGenTimeout`, and named live members.

**Found by** [the breaking of the third review's fixes](review-3-break-ledger.md), which left the seed, and [the fourth review](review-4-ledger.md).

**Cause.** That replica does not know of the draw, and waits to catch up before it refuses. It passes its probes for 5 s. It sent callers on only if [its log hung](hung-leader-holds-shares.md), and not if its database did.

**Fix.** It is outpaced too once it has been a second at one piece of applying, if Q of its peers have applied that and can sign. A queue that moves does not count, and replicas that are all slow send nobody away.
None of 60 such polls then failed at 3, 4 or 5 s.

**Cost.** A caller that is sent on uploads its work again. That was not measured in a rush. A window of 2 s [took more](lag-blames-a-short-window.md).

**Test.** `TestDealingsGetPastAReplicaThatHasJustStoppedApplying` in `lab/sim`, which has the seed too, and `TestAReplicaThatStopsApplyingIsOutpacedOnlyIfTheOthersCanDoWithoutIt` in `replica/core`. Both fail without the fix.
