# Suspicions about the gateway, the operator and the audits

Reviewers of version 2 suspected these, and had not shown them. All were bugs, and each has a fix and a test.

| Suspicion | Mended in | Test |
|---|---|---|
| A gateway forgets an ended poll, and then tells a voter who was in line `TooLate` | [tickets](voter-in-line-told-late.md) | `TestAVoterWhoWasInLineIsToldThatNoBallotCame` |
| A stranger's failed call sends a gateway's heartbeats to a replica's old address | [routes](heartbeats-sent-to-a-false-address.md) | `TestBugAStrangerEndsAGatewaysHoldsOnceReplicasHaveMoved`, and small ones in `net/ledgerclient` |
| Behind 256 held polls, a lost release is never sent again | [releases](lost-release-never-sent-again.md) | `TestBugALostReleaseIsNeverSentAgainBehind256HeldPolls` |
| One slow seat keeps junk standing by in an organiser's other polls | [the line](organiser-fills-the-line.md) | `TestBugOneSlowSeatKeepsJunkInLineInOtherPolls` |
| An operator relies on keys and pieces that a killed process never synced | [syncs](unsynced-keys-and-pieces.md) | `TestAKeyFoundAtTheStartIsNotSynced`, and two in `piecestore` |
| One replica says that a member has an anchor, and so keeps its epoch key on the disk | [anchors](epoch-keys-kept-by-one-replica.md) | `seat/testdata/epochs.txt`, at `VerifyAnchor` |
| A flood of batches puts off a key's erasure | [turns](batches-put-an-erasure-off.md) | `TestAFloodOfBatchesDoesNotPutAnErasureOff` |
| A result never arrives over a slow link | [downloads](result-on-a-slow-link.md) | `TestASlowLinkCostsOnlyTime` |
| The audit's sum of weights wraps | [the audit](audit-left-out-checks.md) | `TestWeightsThatWrapAreAboveAnyCap` |
| It checks neither the cap on voters, nor that some failures blame nobody | the same | `audit/documents_test.go` and `endings_test.go` |
| A quick audit uses a stray slice in an archive | the same | `TestAudit`, "stray slices" |
| The two verifiers differ on whether a poll with no gateways was cut short | [the verifiers](verifiers-differed-on-failed-polls.md) | `TestAudit`, "no gateway, and so not cut short" |
