# A liar's reason stands when the true one is not proved

**Open.**

**Showed.** In [the outside check](../outside-check-1.md), with one lying gateway of two: a revoked pass was refused as `OverWeight`, once in 519 ballots.

**Cause.** When two gateways differ and the client gets no proof of either refusal, it gives the first, as one gateway's word. The test withholds the proof; why that run had none was not traced.

**Fix tried.** [Every refusal is put to the log](liars-reason-given-to-a-voter.md), which mends the case with a proof. Nothing more was tried. Two refusals that differ, with no proof, could be `Unavailable`.

**Test.** `STRICT=1 go test ./internal/net/client -run TestBugALiarsReasonStandsWhenTheTrueOneIsNotProved`, which is expected to fail.
