# Replacing a party went by its old gateway, address and stake

**Found by.** An independent test of version 4.0.

**Showed.** A lost party's gateway that had been given a new key stayed in the settings, and 16 of 40 new voters got a link to it. Once a replica had moved, every `admit` dialled its old address for ever. After `min-stake` had been raised, a newcomer's operator could not register. And `party run` staked an operator that had left.

**Cause.** The commands went by what had been true at the founding.

**Fix.** A proposal that replaces a party's gateway updates that party's entry, and `--party-gateway` states it outright. For an entry that 4.0 left stale, the gateway is found by the URL that the old key had. Any gateway that is still no party's is listed before anybody signs. The plan takes each replica's present address and the stake in force. `party run` looks for `keys/left`, as the unit does.

**Limit.** A gateway that got both a new key and a new URL under 4.0 is only listed: nothing says whose it is. Parties on 4.0 and 4.1 draft different charters after a move or a change of key, so the replacement fails unsigned until all have upgraded.

**Tests.** `TestALeaversGatewayGoesThoughItsKeyHasChanged`, `TestAPartyKeepsItsGatewayThroughAChangeOfKey`, `TestACharterHasEachReplicaWhereItIsNow`, `TestANewcomerStakesWhatTheNetworkNowTakes` and `TestAnOperatorThatHasLeftIsNotStarted`.
