# Slow disks were booked as an outage, and a slow replica refused its callers

**Found by.** A review of version 4.0's design, from [failures in CI](../ci.md).

**Showed.** With syncs of 1.1 s, entries went on committing, but most of the time was booked as outage, and a seal came a minute late. A lone replica on a starved processor answered that there was no leader.

**Cause.** Fixed limits. A leader stopped stamping after 0.5 s without a commit, and a write of 1 s made a replica unable to sign. One batch of up to 128 entries that took 5 s to apply counted as a hung disk.

**Fix.** The first two limits are now twice what that work took, the quicker of the last two times, up to 5 s. One outage therefore does not hide the next. The state counts the entries that it applies, and callers are refused only once that count stands still. Sending callers to other replicas, and handing over the lead, still go by the whole batch.

**What failed.** With those limits for every window of over 6 s, slow time counted against live members: in 5 runs of 10, with windows of 12 s and syncs of up to 2 s, they were named as absent. So the old limits hold while any poll that awaits members has under a minute.

**On real processes,** one run each, with four replicas and every sync delayed by 1.5 s, 139 entries were committed in 20 s, against 78 by 4.0. A result came 27 s after the close with either, so the late seal itself was not seen there. With syncs of 1.1 s from its start, the test that failed in CI fails on both versions at a restart, for want of time.

**Cost.** On slow disks, up to 5 s of the start of a true outage can pass for service. Beside a poll with short windows, slow disks still put seals off.

**Tests.** `TestSlowDisksAreAnOutageOnlyWhileSomebodyHasLittleTime`, `TestOneOutageDoesNotHideTheNext`, `TestALongApplyRefusesNobodyWhileItGetsOn` and `TestSlowDisksHaveNoLiveMemberNamed`.
