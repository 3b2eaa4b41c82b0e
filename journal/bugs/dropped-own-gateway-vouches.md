# A poll's own gateway vouched for its URL after it had left the settings

**Found by.** An independent test of the core, on real processes.

**Showed.** It had no `--url`, and its URL died 40 s before the close. Five voters of nine were lost, and the result was clean.

**Cause.** Whether anybody knocks at the URL was worked out only at the poll's milestones.

**Fix.** It is also worked out at each change of the settings.

**Test.** `TestAPollsOwnGatewayStopsVouchingForItsURLOnceItIsDropped`.

**Cost.** None.
