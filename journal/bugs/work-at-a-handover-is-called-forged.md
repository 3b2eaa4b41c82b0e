# A share at a handover was refused as forged

**Found by.** An independent test of the runbook, once.

**Showed.** A member's share was refused as `BadSignature`, which tells a caller not to try again. Any write with an attachment could meet that: a dealing, an epoch key, a release, or a request with details.

**Cause.** The old roster had attested it, and the charter was logged first. The replica passed the rules' refusal of its own attestations on to the author.

**Fix.** It answers `Unavailable`, and the next try is attested anew.

**Cost.** None.

**Test.** `TestAnAuthorIsNotBlamedForAPastReplicasAttestation`, which has a stranger's attestation in place of the race.
