# A caller that wanted no proof paid for it twice

**Showed.** In the first test of that charge. Reading a record took 926 bytes more of a caller's rate without its proof than with it, which was the proof's size.

**Found by** [the fourth review](review-4-gateway.md).

**Cause.** [A charge was added](missing-note-held-reads-up.md) for the proof that a gateway fetches and does not pass on. But all that it fetches for a caller was already charged as it is read.

**Fix.** The second charge is gone.

**Cost.** None.

**Test.** `go test ./internal/node/gateway -run TestACallerPaysOnceForAProofThatIsNotPassedOn`. It fails with the second charge, and without the first.
