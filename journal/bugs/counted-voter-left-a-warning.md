# A voter who was kept out and then counted left a warning

**Found by** an independent test of version 4.0, by reading its journal.

**Showed.** A ballot was refused as `OverWeight`, and its voter was then counted by a lighter link. The result still warned that the cap had kept a ballot out, and counted each of their tries.

**Cause.** The ledger counted refused rows, and did not know whose they were. Gateways already did.

**Fix.** A poll of edition 6 keeps the voter numbers in its record until the seal. Each counts once, and no longer once it has a row.

**Cost.** About a kilobyte at most in a full poll's record, which keeps 256 numbers. Any beyond those are counted as before, so the result can still warn of more than it should, and never of fewer.

**Test.** `TestASealWarnsOnlyOfThoseWhomTheCapStillKeepsOut`
