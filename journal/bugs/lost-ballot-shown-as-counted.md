# The page showed a ballot that a reset had lost as counted, and offered no second try

**Showed.** In a test. A reset with `--accept-loss` loses a ballot and not its poll. The voter's link, opened again on that device, said "counted" for good, though the pass could vote.

**Found by** [the fourth review's leads](review-4-leads-clients.md), which left it as it was.

**Cause.** The page checked a kept receipt only offline, and the replicas had signed the lost log.

**Fix.** It asks whether the network has ever been reset, and if so looks the receipt up; the module has that as `currentReceipt`. If there is none, by the word of two gateways or of the only one, the page says that the ballot is lost, offers the receipt's file,
and lets the voter vote again while the poll is open. While it cannot learn either, the receipt stands. `vote` sends its kept ballot again and takes the answer. If the reset has lost the poll's key too, that is `BadProof` at every run, and the hint now says to move the file away. `receipt check` is offline by design.
At first one gateway's proof of the poll's end was enough. The tester v-clients replayed that of a lost poll, and the page called a counted ballot lost.

**Cost.** A kept receipt is shown one round trip later, or after a second at most. On a network that has been reset, a gateway learns when a voter looks at it. A lying gateway can still replay the lost receipt, or deny the reset, and the page then says "counted" as before. A page that is not opened again learns nothing, so organisers must still tell their voters.
No native speaker has read the new translations.

**Test.** `go test ./web/browsertest -run TestPages/AfterALostBallot` fails without the fix. So does `go test ./internal/cli -run TestAVoterIsToldWhy`, for the hint. The first is told of the reset by a proxy.

**Since eras** a reset is proved, and a receipt names its era. The page asks two gateways for their records, so one cannot deny the reset, and a replayed receipt is of an era that has ended.
The reset fails the poll, so there is no second try. `TestNoLiarHasALostBallotShownAsCounted` in web/moduletest has both lies. See [following eras](../following-eras.md).
