# Each short motion waited for a gateway that is long dead

**Found by.** An independent test of version 4.0, on real processes.

**Showed.** One gateway of three had been dead for 45 s, on a quiet network. A motion that was open for 10 s was sealed 27 s after its close. One that was open for 35 s was sealed at once.

**Cause.** `isLongDead` needs failed knocks over the whole last 30 s. But gateways knocked only while some poll could close within a minute, so busy networks hid this.

**Fix.** The network's gateways knock at each other every 8 s while no poll could close. Once one is in doubt they all knock as before a close, until it answers or is dropped. No rule changes, so the seal rests on the same evidence as on a busy network, and the result still warns.

**Not chosen.** A new edition could ask for failed knocks only since the poll's key. But a key can come before the first knock. And it would not help a long poll that is closed early because everybody has voted, nor a network in the middle of an upgrade.

**Cost.** An idle gateway opens a connection to each other one every 8 s, and each second while one is down. Every witness must run 4.1. A long poll that is closed early may now warn of a gateway whose URL failed in its last minute, which nobody used to see.

**Tests.** `TestAShortMotionDoesNotWaitForAGatewayThatIsLongDead`, and `TestAGatewayThatCameBackBeforeAMotionIsAwaitedAsAnyOther` for the other side.
