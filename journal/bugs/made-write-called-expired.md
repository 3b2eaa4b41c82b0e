# An operator's write that had been made was called expired

**Found by** an independent test of version 4.0, by reading its promises.

**Showed.** A registration, rotation, leave or result that was sent again after it had expired got `Expired`, though it had been made.

**Cause.** The rules forget a write when it expires, and the ledger's index of made writes had none of those kinds.

**Fix.** The index has the first three. A result is answered from its poll's record, as any late one is. Neither changes what is stored in common, so it needs no edition.

**Cost.** One key in each replica's index for each such write.

**Left.** One that was made before its replica ran 4.1, or that found its work done and logged nothing, still gets `Expired`. So that refusal is never signed as final.

**Test.** `TestAnOperatorsExpiredWriteThatWasMadeIsAccepted`, `TestAResultThatIsRepeatedAfterItExpiresIsAnsweredFromTheRecord`
