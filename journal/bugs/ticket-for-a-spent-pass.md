# A ballot that had been in line was called late, if its pass was revoked meanwhile

**Showed.** In the simulation, once [the checker](review-excuses.md) no longer let a restarted gateway say `TooLate` of a ballot that had been in its line. A replica was leaving the revocation out of its answers.

**Cause.** The gateway knew that the voter number was spent, but not how, so it gave the ballot no place and forgot its ticket. When the seal was proved first, the ballot looked like any late one.

**Fix.** The lane notes that such a ballot came in time. It is refused as `Revoked` if that is proved, and otherwise as `NotCounted`.

**Cost.** None.

**Test.** `go test ./internal/node/gateway/line -run TestATicketForASpentPass`.
