# Slight packet loss named sound gateways

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** With three gateways, and 1% of packets to their URLs dropped, 4 results of 20 warned. At 2%, 9 did. On 85b605f7 none did.

**Cause.** Since 916d2a96 [each knock has a new connection](old-connection-hides-a-dead-url.md). A lost SYN is sent again after 1 s, and near a close a knock is allowed a quarter of that.

**Fix.** A knock that is 20 ms later than its door's quickest opens a second connection, and after 20 ms more a third. It ends as the first of them does, so a refusal still fails it. Knocks at the keepers' machines do the same.
The whole request is repeated, and not only the dial, since a packet of DNS or TLS can be lost too. Tries 100 ms apart were not chosen: a cut of 200 ms would pass between them, and it makes a voter a second late.

**Test.** `TestLostPacketsNameNoGateway`. On real processes, no result of 20 then warned at 1%, and one of 80 at 2%. That one closed while a load test and a build shared its four cores, and was not traced.

**Cost.** Up to three handshakes for each knock at a slow or dead URL. A cut that ends within a round trip and 40 ms of a knock is not seen by it.

On starved cores the further tries may make a false warning come sooner. An independent test behind nginx counted two to three times the knocks there. Sound gateways were named in 27 polls of 56, against none before this fix, and under more load in 32 of 38, against 24. Five lighter runs named none. It was not traced.
