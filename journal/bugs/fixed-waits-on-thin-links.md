# Relayed reads, blobs, hand-ins and beats were given up while they moved

**Mended, but for one case.**

**Found by** reading, after [the thin link to the boxes](slow-link-taken-for-dead.md). The hand-in was then shown with a stand-in box, and the rest on whole nodes on simulated time.

| Showed | Cause | Fix |
|---|---|---|
| A dealing that took 20 s to reach a gateway never reached its client | Each relayed read had 15 s, and each wait for Q replicas 30 | They end only by standing still |
| A replica never gave a dealing that it lacked, if one took 12 s | A read had 20 s. And a request that stood behind others on its connection was ended after 15 s | A fetch goes on while any download from that peer moves |
| A replica that lacked 4.0 MB was sent 7.3 | Repair asked another peer every 0.1 s | It waits 5 s from the peer's last stride, and 30 s at most. It is now sent 4.5 MB |
| A lot of old pieces that took over 10 minutes was sent again for ever | A fixed limit | It ends only by standing still |
| A gateway 1.3 s from the ledger lost 62 beats in 10 s | It hung up after 1 s. It then took the ledger for out, and marked every beat as news, which costs a round of the log each | A beat is sent for 1 s, and its answer awaited for 3. While earlier beats' answers still come, a late one is no loss of touch. It now loses one at most |

**What failed.** Going by each blob's own strides saved no bytes, since a peer's answers share one connection and some wait behind the rest.

**Cost.** A peer whose disk hangs holds a round of repair for 5 s before it is shunned, and one that trickles for 30. A liar that trickles can hold a relayed read on which the others do not agree for up to 10 minutes, if its caller stays. A paused replica can log a beat 3 s late, and not 1.

**Open.** A gateway checks an answer whole before it passes it on, and a client leaves one that is silent for 30 s. Reports of progress would mend that for Go, but browsers cannot see them, and they would have to cross keepers' proxies. It was not tried.
Dealings between replicas and boxes [have been mended since](dealings-on-thin-links.md).
By reading only: a read that somebody waits for still goes to further peers while the first moves, so that no liar can hold it up.

**Tests.** In `lab/bubble`: `TestAGatewayRelaysAReadOverAThinLink`, `TestAGatewayRelaysAProvedReadOverAThinLink`, `TestAReplicaFetchesABlobOverAThinLink`, `TestAReplicaOnAThinLinkRepairsEachBlobFromOnePeer` and `TestAGatewayWhoseBeatsAreAnsweredLateKeepsThem`. In `operator`: `TestAHandInIsGivenUpOnlyIfItStandsStill`.
`TestBugAClientLeavesAGatewayThatIsStillFetching` is expected to fail.
