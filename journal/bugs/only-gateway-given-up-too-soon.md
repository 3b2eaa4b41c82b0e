# A poll whose only gateway was out for three seconds lost the voters who had been told "in line"

**Showed.** By reading, and then in the simulation and on real processes. A poll's only gateway was killed, paused or cut off just before the close, and was back 3.5 to 10 s later.
The poll had been sealed 2.8 s after its close, with five minutes to spare. The voters in line got `NotCounted`, though with one gateway the page and the command do say "in line". The result had the warning.

**Cause.** The seal waited up to 15 s for a [named voter](slow-voter-lost-with-a-gateway.md) only if some gateway had not lapsed, as if none that had could return.

**Fix.** That exception is gone. The seal waits for a missing voter whichever gateways have lapsed.

**Cost.** If all gateways fail near a close with a voter in line, and stay down, the seal comes up to 15 s after the close, where it came after 2.8. That is past the 4 s at which it is due, as it is for [a voter who has left](seal-overdue-for-tickets.md).
With nobody missing, or a decryption window of 34 s or less, nothing changes.

**Test.** `go test ./internal/lab/sim ./internal/node/ledger/holds -run 'OnlyGatewayHasTime|EveryGatewaySilent'`. Both fail without the fix.
