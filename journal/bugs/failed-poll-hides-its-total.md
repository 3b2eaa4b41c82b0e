# A gateway can hide that a failed poll had a total

**Showed.** When the audit's tests first ran on edition 3. A poll failed as `LedgerUnavailable` while it was being decrypted. A gateway left its `Closed` leaf out, and the audit said that the ballots were never decrypted.

**Cause.** A total now comes after the seal, and may never come. So that ending is legal with or without one, and `Final` does not say which.

**Fix.** `Final` counts the milestones before it, and every reader holds a record to that. It also covers a poll that a reset ended, and a move that is left out.

**Test.** `go test ./audit -run TestAGatewayHidesThatAFailedPollHadATotal`.
