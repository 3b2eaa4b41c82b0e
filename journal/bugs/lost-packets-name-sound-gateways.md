# Slight packet loss names sound gateways

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** With three gateways, and 1% of packets to their URLs dropped, 4 results of 20 warned. At 2%, 9 did. On 85b605f7 none did.

**Cause,** by reading. Since 916d2a96 [each knock has a new connection](old-connection-hides-a-dead-url.md). A lost SYN is sent again after 1 s, and near a close a knock is allowed a quarter of that.

**Open.** No fix was tried. A knock could dial again if it has not connected after about 100 ms and a round trip.

**Test.** None yet.
