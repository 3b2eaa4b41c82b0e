# A lost poll's receipt was taken for the next poll's, or replaced by it

**Showed.** In tests. A device had a receipt from a poll that a reset had lost. A link of the next poll of that number, with the same voter number, showed no questions: the page took that receipt for this poll's. A kept ballot was sent to the new poll.
`vote` and `receipt get` wrote over a receipt of the same numbers, even another network's.

**Found by** looking for [the console's mistake](console-replaced-an-archive.md) in the other clients.

**Cause.** Both were filed under the poll's number and the voter number alone.

**Fix.** The page passes over a receipt that is older than the poll's request, and a ballot that its registrar did not sign for; the module has that as `poll.owns`. The commands give a receipt another name if the usual file is for another ballot.

**Cost.** The page still keeps one receipt for each number, so the new one replaces the lost poll's there.

**Test.** `go test ./web/browsertest -run TestPages/AfterALostPoll` and `go test ./internal/cli -run TestAReceiptReplacesNoOtherBallots`. Both fail without the fix.
