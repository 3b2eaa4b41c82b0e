# Seals come late amid replicas' faults (open)

**Found by.** [The final checks](../final-checks-3-1.md) of 8f6264f1. It cost only time.

**Showed, in the simulation.** Four polls with too few ballots were seen to fail 0.09 to 0.37 s past the limit of promise 4: seed 80002212, and `--harsh` 81025870, 81032958 and 81037370.
In each a gateway died near the close, and a leader was then lost.

**Cause.** Read from the traces. The gateway's old run holds the poll until it has been silent for W of served time, and an election serves none. In 81037370 the seal came 3.1 s after the next leader.
In three of the four the gateway was back before the close, so the checker allowed the seal 2 s and not 4. That may be its mistake.

With `--harsh --long-windows`, 82015263 was 3.2 s past its limit. The ledger and every gateway were out at its close. The seal came W + D after the gateways returned, where the checker counts from the ledger's return. We did not trace why, nor 82018495 and 82025632, which were 5.4 and 1.0 s past theirs after faults of both kinds.

**Showed, on real processes.** A record of requests had 27 seals up to 3.3 s past their due time, in mixes that strike replicas or boxes. Some had no gateway under a fault and nobody given up. The mix with no faults had none. **These were not traced,** since the record has no beats.

**Fix.** None was tried: it was found after the code was frozen.

**Test.** None yet. `quorumglass-lab simulate --harsh --seed 81032958 --trace` shows the first kind.
