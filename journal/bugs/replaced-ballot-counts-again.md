# After the retention, a replaced ballot was called counted

**Found by.** An independent test of the clients and the retention.

**Showed.** A page that had said "changed elsewhere" later showed the old ballot as counted.

**Cause.** The module learnt the last turn from records that expire, and the page did not keep what it had learnt.

**Fix.** The module then asks for each turn's receipt, as Go does. The page keeps the later receipt.

**Left.** A device that first returns when even the receipts are gone still shows its own, which "counts unless a later one replaces it". No node can then tell it more. `TestBugADeviceThatReturnsAfterTheReceiptsShowsAReplacedBallot` is expected to fail.

**Test.** "A vote stays replaced after the retention", in `web/browsertest`
