# One write was refused as `Expired`, and later as `TooLate`

**Showed.** On real processes. An outage held a cancellation up until it had expired, and Q replicas signed that. Sent again after its poll had ended, it got a signed `TooLate`.
Both were true, but the same bytes are promised the same answer.

**Cause.** An expired cancellation, revocation or enlargement of a poll that has ended is looked up in the poll's record, in case it was made. If it was not, it got the record's refusal.

**Fix.** The rules pass the refusal for expiry along with the request to look, and that is given if the record does not show the write.

**Cost.** None. No state changes, so it holds in both editions.

**Test.** `go test ./internal/node/ledger -run TestAnExpiredWriteIsToldTheSame`
