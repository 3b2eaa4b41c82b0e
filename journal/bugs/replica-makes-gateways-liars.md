# One replica had honest gateways called liars

**Found by.** An independent test of what each party is trusted for.

**Showed.** A loose line under its checkpoints failed 18 of 149 of the module's calls, for good.

**Cause.** Gateways passed checkpoints on as they came, and the module reads more strictly than Go.

**Fix.** Every relayed checkpoint keeps only the replicas' true signatures.

**Test.** `TestARelayedCheckpointHasOnlyTrueSignatures`
