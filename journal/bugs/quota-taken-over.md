# Two of a poll's own gateways could fill its members' disks

**Showed.** One gateway had a voter number stored in 48 batches, where it may have 12. It could go on for as long as the poll was open.

**Cause.** A batch that was sent again was written over itself with the new sender's number. When the file was next opened the quotas were
counted from those numbers, so the first sender's was fresh.

**Fix.** A record keeps the gateway that it was first written with.

**Cost.** A batch that comes again is read back and compared before it is written.

**Test.** `go test ./internal/node/operator/piecestore -run TestBugAGatewayCannotTakeOverAnothersQuota`. With real processes, in two
minutes: `HEAVY=1` `go test ./internal/node/operator -run TestBugTwoOwnGatewaysCannotPassTheQuota`.
