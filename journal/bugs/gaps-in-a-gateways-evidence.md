# Four gaps in a gateway's new evidence

Found by an independent test of edition 4, on real processes.

| Showed | Cause | Fix |
|---|---|---|
| A stranger's question, in a pause of the ledger 20 s before the close, had every gateway named | A failed look-up counted for a minute | It counts only if there was no time to repeat it |
| A change from another machine was lost with no warning, while signers or boxes were lacking | Only lost beats made a look-up count | The gateway tries the replicas and the shard itself |
| Tickets were lost if a proxy started 5 s after its gateway | A run that began after the close never knocked | It knocks while any poll awaits its seal |
| Tickets were lost if a URL died over a minute before the close | Nobody knocked so early, so its voters were given up for their silence | It is knocked at until it has answered once, and whenever a voter has yet to upload |

**Cost.** One more question to the replicas and a shard each second, while look-ups fail or wait. That takes up to 4 s to fail, so such a fault that begins later still goes unseen.

**Test.** `TestALookUpThatFailsWithTimeToSpareLeavesNoWarning`, `TestALookUpThatWantsTheBoxesLeavesAWarning`, `TestAProxyThatStartsAfterItsGatewayLosesNoTicket`, `TestAURLThatDiesLongBeforeTheCloseLosesNoTicket`.
