# A replica that could not hear the surviving gateway sealed over its tickets

**Showed.** By reading, in [a review](review-3-gateway.md), and then in the core. One gateway fails at the close, and its voters are in line at another by their tickets.
One replica is cut off from that other gateway alone. It proposed the seal 3.4 s after the close if it led, and 1.5 s later if not. With a gateway that had restarted, it did so at once.

**Cause.** The survivor's release was on record, and its list of tickets is not. A replica took its own deafness for that gateway's death.

**Fix.** It takes Q replicas' word, as for any other silence. Replicas now sign the silence of a gateway that has released a poll too. One that hears neither the gateway nor Q such words leaves the seal to a peer, until just before time runs out.

**Cost.** If that replica leads, a follower proposes the seal. At first it did so 1.5 s later, which was past the 4 s at which it is due. Now it proposes at once if the leader signs the silence of a gateway that it hears itself.
Several may, and [copies are harmless](seals-proposed-again-and-again.md). No format has changed.

**Test.** `go test ./internal/node/ledger/holds -run CannotHearTheSurvivingGateway`, whose two tests each fail without their part of the fix. It was not run on real processes.
