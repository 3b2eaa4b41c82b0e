# A batch that was accepted long after its signer lost it was not repaired

**Showed.** On real processes. A batch waited for its last signature while three signers came back on empty disks. It was accepted 15 s later, and 45 s after that they still lacked it. Three more lost disks then lost a ballot that had a receipt.

**Found by** the tester of ballots, in the fourth session.

**Cause.** A member checked an open poll once more, 10 s after its start, and then every half hour. But a gateway keeps a signature for as long as its batch waits.

**Fix.** A member that may have lost something of an open poll looks at its new batches every 10 to 20 s, until the poll ends. That is one which began with no pieces at all while the poll was voting,
one whose file has shrunk or is damaged, and one that lacked a piece which it had signed for.
The tester b-operator found that a second restart forgot this, so the highest such poll's number is noted in the data folder. That is done before any piece is rebuilt: at first it followed the check, and a kill in between forgot the loss. After a start, open polls up to that one are followed.

A disk that is put back to a copy which lacks only waiting batches shows no loss. But its member has dialled the gateway anew. So once such a batch is accepted, the gateway sends it again to each signer whose stream is not the one that it signed over.
To follow every open poll after every start would, by arithmetic, cost the ledger 1,600 calls a second for days after 2,000 operators upgrade.

**Cost.** One small call to the ledger at that pace for each such poll, and each new piece is read back once. A signer whose stream breaks is sent its waiting batches a second time.

**Left,** by reading. The gateway tries once, for 30 s. If it fails just then, or cannot reach a member that is running on such a copy, the piece is rebuilt with the next round, or when the poll ends.

**Test.** `go test ./internal/node/operator -run 'LongAfterItsSignerLostIt|RemembersItsLoss|ACopyOfADisk'`
