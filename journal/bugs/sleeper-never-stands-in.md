# A member that slept through a poll never stood in for it

**Showed.** A member was paused from before a draw until the poll had ended, and its watch broke meanwhile. Sixty rounds after a signer went
away, it had not stood in.

**Cause.** It listed its earlier polls only at the start, and a new watch does not show polls that have ended.

**Fix.** It lists them again every three to four rounds.

**Cost.** Two brief lists from each replica, about every two hours.

**Test.** `go test ./internal/node/operator -run TestBugAMemberThatSleptThroughAPollNeverStandsIn`.
