# A lone replica that was cut off blamed every member

**Showed.** A network's only replica was cut off for a whole decryption window. The poll failed as `DecryptionTimeout`, naming all five members. The lab's checker had been taught to excuse it.

**Cause.** Outages show as gaps in the log, and a replica with no peers goes on logging.

**Fix.** Gateways call all the time. After a second with no call from anybody, the replica ends its watches, whose readers come straight back if they can. After another second it logs
an `Unheard` command at each tick, and from the second edition the rules book that silence as an outage. Only a lone replica may log it. The checker's excuse is gone.

**Cost.** A change of the rules. If every gateway and every operator is dead, the replica cannot tell that from a cut, and blames nobody. Separate silences in one window do not add up: the longest counts.

**Test.** `go test ./internal/lab/sim -run 'TestBugALoneReplicaThatIsCutOffBlames|TestALoneReplicaWithNoGatewayLeft'`.
