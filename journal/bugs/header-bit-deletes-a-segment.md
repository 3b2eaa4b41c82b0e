# One flipped bit had a box delete a file of sound ballots

**Found by** an independent test of the ballot's path.

**Showed.** At 3 of 4, a bit flipped in a record's header at each box in turn, and the boxes were then killed. Within 8 s each had deleted that segment. All 40 ballots with receipts were lost.

**Cause.** Recovery stopped at a bad header, and booked the rest of the file as dead. Compaction then removed it. A record with a bad checksum was booked as dead too, and an unreadable sector kept the folder from opening.
Recovery also wrote the last 16 MB back as it had read them, so a passing misread became damage.

**Fix.** After a bad header, recovery searches for ballots. A stub names its ciphertext and its proof by their hashes, and the row follows from the stub, so a ballot needs no header.
A record with a bad checksum is indexed as damaged. A block that cannot be read counts as zeros. Only what has passed its checks is written back.
A segment that could not all be parsed is searched again at each start, and is not compacted until the box is level without it.

**Options.** Searching for the next sound header is simpler, but a voter chooses a ballot's bytes, and could plant a record in another's name. Checking headers in the scrub, and fetching those ballots again,
leaves a day in which the damage is unseen, and does nothing for a lone keeper. With the search, a bad header costs nothing, so the scrub still passes over headers.

**Cost.** The rest of a damaged segment is hashed at recovery. A torn segment keeps its room until the box is level. The index has one more table, and the segments' format is the same.

**Test.** `go test ./internal/node/box/... -run 'FlippedHeader|FlippedBitCosts|CouldNotBeParsed|VoterPlanted|BadSector'`
