# A liar's reason stood when the true one was not proved

**Showed.** In [the outside check](../outside-check-1.md), with one lying gateway of two: a revoked pass was refused as `OverWeight`, once in 519 ballots.

**Cause.** When two gateways differed and the client got no proof of either refusal, it gave the first. And it asked only until one gateway had shown a true proof, from which a liar can leave the revocation out.

**Fix.** A proof that decides nothing is only that gateway's no, and the next is asked. If any gateway's refusal could be proved and is not, the outcome is `Unavailable`. Go and JavaScript do the same.

**Cost.** A liar that says `Revoked` of a ballot that is bad anyway leaves its voter with "not known yet", whichever gateway was first.
Of two reasons that no log can prove, such as `BadProof` and `OverWeight`, the first is still shown as one gateway's word, and the ballot is kept.

**Test.** `go test ./internal/net/client ./web/browsertest -run 'LiarsReason|TestALiarCannotWithhold'`.
