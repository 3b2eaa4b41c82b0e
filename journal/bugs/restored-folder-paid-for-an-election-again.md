# A restored folder paid for an election again

**Found** by [the seeded test of elections](../../internal/lab/elections/doc.go), on its first runs through the commands.

**Showed.** An organiser's folder was put back as it was before `election create --reference`, and the command was run again. It paid for every contest a second time, so each link on the standing roll had two polls for one seat.

**Cause.** A reference was known only from its file beside the key. The console looks on the network, and the command did not.

**Fix.** With a reference and a roll that exists, the election's nonce is derived from the reference and the roll's key. The command then seeks it as the console does, and pays only for contests that are missing.

**Cost.** Such a launch lists the account's polls, which takes two gateways if it was given several.

**Left.** A launch of version 4.0 has a random nonce, and is known only from its file. Polls, transfers and rolls [were mended later](only-a-file-knew-a-payment.md).

**Test.** `TestAReferencePaysForOneElectionThoughItsRecordIsLost`.
