# A newcomer's box never heard of its era

**Found by.** A test that hands over all three seats in turn.

**Showed.** The last newcomer's box had the founding genesis file, and so knew only one replica that still ran: the leaver. It said for two minutes that fewer than two replicas gave the same answer, and the handover could not finish. It happened in one of two tests.

**Cause.** A node asks for later eras when it thinks no replica fit, and otherwise every ten minutes. We infer that the leaver, which still answers, was thought fit.

**Fix.** A box that has yet to join asks each replica in turn for the records, as it already did for their addresses. Operators and gateways needed no change.
With only a leaver left of the replicas that they knew, they were ready in 2 s after a start, 5 s if the other addresses were silent, and 8 to 21 s after a long cut, on simulated time.

**Test.** `TestADealingOutlivesAHandoverOfEverySeat`, and `TestNodesHearOfLaterErasFromALeaver` for those.
