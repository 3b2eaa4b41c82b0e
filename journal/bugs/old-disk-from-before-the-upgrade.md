# A disk from before the upgrade waited for no gateway

**Showed.** A lone replica was put back on a snapshot that version 3.1 had last run, as is often taken before an upgrade. It opened without a confirmed ballot, though a gateway that had the checkpoint was up. At 2 of 3 the gateway won the race, in the one run that was made.

**Cause.** The gate waited only if some member had `keys/served`, which 3.1 does not write. So such a start passed for an era's first opening.

**Fix.** A replica whose floor names an entry, and which has no such note of any era, waits 2 s. A founder's floor names none, and one that stays through a handover has the last era's note.

**Rejected.** To count it as having served would bring the wait of a minute beside a copied or empty disk. A network that is moved and upgraded in one step would then wait that long for gateways that cannot be witnesses yet.

**Cost.** Up to 2 s at a first start after the upgrade, if most replicas start together and a gateway is down or runs 3.1.

**Test.** `TestADiskThatVersion31LastRanWaitsForTheGateways`.
