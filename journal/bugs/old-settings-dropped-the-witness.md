# Old settings made a gateway the only witness

**Showed.** The keepers dropped one of two gateways and later listed it again. The other showed the settings from between, and its false roll was believed,
with the honest gateway up. A client that had rightly noted the drop never asked the dropped gateway again.
And `settings show` printed one gateway's old settings with no word of doubt, and `settings propose` built on them.

**Cause.** Any one answer to `GetSettings` could shorten the list of witnesses, and for good. And a gateway relayed one replica's settings, so that one
replica could show the same old ones through every gateway.

**Fix.** The list changes only after every gateway has been asked, and goes by the latest settings among them. A dropped gateway goes unasked for a minute
at most. `Settings` asks two gateways and takes the later. A gateway passes on settings only if Q replicas give the same.

**Cost.** A client that still names a dropped gateway, and has no two others, waits one to six seconds once a minute. If the honest gateway is down as well,
the old settings are still believed: see the README's known issues.

**Test.** `go test ./internal/net/client -run 'TestOldSettingsDoNotMakeAGatewayTheOnlyWitness|TestADroppedGatewayIsAskedAgainInTime|TestTheLaterPricesHold'`, and
`TestWhatClientsActOnIsNoOneReplicasWord` in `internal/node/gateway`.
