# One flipped bit still cost a member a real poll's key

**Found by.** An independent test of the core.

**Showed.** A poll outlasted its epoch, and one bit of a member's opening flipped. With another of three members off, 5 receipts got no tally.

**Cause.** The earlier mend tried every bit against the hash, in openings of up to 8 KiB. Its test had one of under 400 bytes. A small `standard` poll's has 29,826.

**Fix.** The search takes time with the square of the size, so no limit would do for all polls. The file's first slot now has a locator in bytes that were spare: the exclusive or of the numbers of the opening's set bits. It names the flipped bit in one pass, and the hash confirms it. An older file gets its locator when it is first inspected. Until then it is searched, up to 32 KiB. Older programs pass over those bytes.

**Test.** `TestAnOpeningOfAnySizeOutlastsAFlippedBit`, `TestAnOpeningWithNoLocatorIsSearchedAndGetsOne`
