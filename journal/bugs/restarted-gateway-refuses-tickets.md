# A restarted gateway refused a dropped gateway's tickets

**Found by.** An independent test of the core, on real processes.

**Showed.** A gateway joined during a poll, gave three tickets, died and was replaced. Its successor restarted, and all three voters were NotCounted. The result warned.

**Cause.** A run knew only the drops that it had seen, and the gateways of the poll's request.

**Fix.** Replicas list recent drops beside the settings, and a starting gateway takes those that all Q signers give. A liar among those could hide one, so it then asks every replica, and takes what any Q give. If fewer honest ones answer, the result warns, as before.

**Test.** `TestARestartedGatewayHonoursOneThatCameAndWentDuringThePoll`, `TestNoOneReplicaHidesADropFromARestartedGateway`.

**Cost.** One more field in `GetSettingsResponse`, and one more question to each replica at a start.
