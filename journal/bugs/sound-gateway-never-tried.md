# Voters with tickets were lost while a sound gateway stood idle

Found by an independent check of a record of requests.

**Showed.** Two of three gateways lost the keepers 8 s before a close, and still answered voters. From 3 to 6 of 18 voters were `NotCounted`.

**Cause.** Such a gateway gave tickets and signs of life, so its voters tried a third only after 6 s. Its run had lapsed, so nothing held the seal.

**Fix.** It says that it is out of touch once a beat is lost, and the voter then counts on it for nothing but tickets. A plain refusal would have needed no change to the policy. But in an outage of the whole ledger every voter would then have uploaded to every gateway. As it is they wait at four, and upload again at once only where a gateway is in touch.

**Cost.** In an outage a voter reaches four gateways at once, where that took 14 s.

**Test.** `TestVotersPassGatewaysThatAreOutOfTouch`, and three stories in the policy's vectors.
