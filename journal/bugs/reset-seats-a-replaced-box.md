# A reset seated a box key that a handover had replaced

**Found by.** An independent test of suspected losses.

**Showed.** After a loss from a copy older than the handover, the stolen key earned receipts and the rightful box was unlisted.

**Cause.** The charter took the copy's settings whenever their keepers' signatures still held. Gateways came back in the same way.

**Fix.** A copy of an earlier era takes the settings of the present era's charter. Amendments since then are undone, as the runbook says.

**Cost.** None known.

**Test.** `go test ./internal/node/ledger/handover -run ThatHandoversSettings`
