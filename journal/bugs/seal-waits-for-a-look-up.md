# After an outage a poll was sealed a second later than it could have been

**Showed.** In the simulation, with the draws of another network id, the tally after a total outage took 2.68 s against its limit of 2.4 s. With the usual id it took over 2.7 s in 3 of 60 seeds.

**Cause.** Voters who wait out an outage send copies to a second gateway, where they stand by. That gateway holds the poll until it learns that the first has had them counted, and it
asked only once a second. A question that came just too early cost the whole second.

**Fix.** If only copies hold a closed poll, and it has just seen a batch counted, a lane asks again after 100 ms, four times at most. Those questions do not count towards giving up on the other gateway.

**Cost.** Up to four more look-ups for each batch that such a lane hears of; none while the gateway holds batches back. Not measured with real processes.
A few runs of that outage still passed the tally's limit, for [another reason](clashes-after-an-outage.md).

**Test.** `go test ./internal/lab/sim -run TestLimitsAfterATotalOutage`, which now also bounds the seal from the last receipt, in 45 seeds. That took up to 1.05 s, and now 0.26 s.
