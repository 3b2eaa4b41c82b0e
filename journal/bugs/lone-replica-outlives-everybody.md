# A lone replica that outlives every gateway and member blames nobody (open)

**Showed.** Seed 10482 of the simulation, with long faults. A network's only replica ran on while every member was dead and every gateway paused. The poll failed as `LedgerUnavailable`, and not as `DecryptionTimeout`.

**Cause.** A lone replica that hears from nobody [books that time as an outage](lone-replica-blames-everybody.md), since it may be the one that is cut off.

**No safe fix.** When its cable is pulled, nothing reaches the replica. When every other machine loses its power, nothing reaches it either. The promises want `LedgerUnavailable` of the first run and the
members' names of the second, and no program gives two outputs for one input. Two kinds of evidence were considered, and neither was built. That the members' connections were reset before the silence
does not show that they stayed dead through it. That a dial to a gateway is refused does not show that the way is open: a firewall that cuts the replica off may refuse it too. Each would bring back blame for live members.

**Cost.** The dead members get no miss. The poll fails at the same time, and is refunded, either way. One gateway or operator that still calls is enough for the right name, and so is a second replica.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugALoneReplicaThatOutlives`, which is expected to fail. `TestALoneReplicaCannotTell` plays the two runs.
