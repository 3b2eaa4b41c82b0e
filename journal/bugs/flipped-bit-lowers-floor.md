# One flipped bit lowered the floor, without a word

**Showed.** A replica had signed size 200. A bit rotted in its floor, and it started from size 100.

**Cause.** A block that could not be read was taken for a torn write.

**Fix.** Each floor is written to two blocks, 8 KiB apart, and once more at each start. Earlier versions find what they expect in the first two blocks.

**Cost.** One more block under the same sync.

**Test.** `go test ./internal/node/ledger/floor -run TestOneFlippedBitLowersTheFloor`, which now flips a bit in each byte of each line, and no longer accepts a refusal
to start. The helper that tears a write now tears both copies.
