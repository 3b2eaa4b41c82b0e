# Live members were named for lost dealings, or by a tie after a late draw

**Found by** reading, in [the review of work at the boxes](../review-of-work-at-the-boxes.md), and once [under overload](../keys-under-overload.md#why-live-members-were-named-inferred).

| Showed | Cause | Fix |
|---|---|---|
| Every box was wiped before any member had opened its slices, and a ballot was cast afterwards. The poll failed as `DecryptionTimeout`, and named all its members | A box says that it is behind when it lacks what a share's check takes. But no share came | It says so too when it is asked for the slices of a poll that awaits shares, and lacks one of its dealings |
| Two polls that were held back until halfway to their close named their members, and ten like them did not | The rules excuse members if the draw waited for longer than they then had. At halfway a millisecond decides | The pacer's last moment is 50 ms later. No rule changes |

**Cost.** While members ask for such a poll's slices, its shard counts as behind, as it already did when shares came. A poll that is held back has 50 ms less.

**Not changed.** Members would also be named if replicas refused a locked poll's dealing at once while their log went on. No fault is known that makes them do so, so there is nothing to test. It takes lying replicas.

**Tests.** `TestNobodyIsNamedIfEveryBoxHasLostTheDealings`, and `TestAJobThatIsHeldBackWaitsForLongerThanItThenHas`. The overload was not played again. Two tests of the pacer now expect the 50 ms.
