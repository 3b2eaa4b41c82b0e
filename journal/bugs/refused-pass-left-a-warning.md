# A pass that was refused long before the close left a false warning

**Found by** a reading of 2e959c39, in [the fourteenth outside check](../outside-check-14.md).

**Showed.** A revoked pass sent its stub to two gateways. One gave it room. The other had restarted, so it asked the replicas, and refused it. The result then said that a voter may have been shut out.

**Cause.** Such a refusal is in no leaf. A gateway used to ask about every voter who lingered, and since that commit asked only within 30 s of a close. So it gave this one up unasked.

**Fix.** Far from a close it asks once, as it gives a voter up.

**Cost.** One question for each who is given up, where there were two or three before that commit. It was not measured. If the answer is lost, the warning stays.

**Test.** `TestAPassThatAnotherGatewayRefusedLongBeforeTheCloseLeavesNoWarning` in `gateway/casting`.
