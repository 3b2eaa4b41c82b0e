# A reset waited a minute for a gateway that was long gone

**Showed.** At 2 of 3, a founding gateway had been dropped. After a reset without loss, with one replica barred, the ledger opened only after 60.4 s of simulated time, though every listed gateway was up.

**Cause.** A replica waits for the gateways that its own state lists. One that has set its database aside has only the founding's list.

**Fix.** Each gateway already sends the proof of its latest settings. If those are later than the disk's, the gate awaits their gateways instead. A dropped gateway's checkpoint is still heeded if it comes.

**Cost.** A gate checks one such proof for each gateway.

**Test.** `TestAResetWaitsForNoGatewayThatWasDropped`.
