# Touching a replica's own mark declared nothing

**Found by.** An adversarial review of the gate, on real processes.

**Showed.** Every replica was restored, and started once. Their keepers then ran the runbook's `touch keys/restored`. The network opened without a confirmed payment.

**Cause.** Only its text told the replica's mark from a keeper's, and `touch` leaves the text.

**Fix.** The replica dates its own mark to the year 2000. One of any other date is a keeper's. A second file would have done too, but keepers would have had two names to know.

**Cost.** A moved network that is copied again before it has opened, without files' times, waits until its marks are deleted.

**Test.** `TestTouchingAReplicasOwnMarkDeclaresItOld`.
