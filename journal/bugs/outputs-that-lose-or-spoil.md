# Five outputs that leave out or spoil what an organiser needs

**Found by.** An independent test of version 4.0, in plain use of the commands.

**Open.** No fix has been tried. Each test is expected to fail.

| Showed | Cause | What might mend it | Test |
|---|---|---|---|
| The certificate of ten contests with paper names the winners, and has no totals. Nor has one of a contest with over six candidates | It drops them to fit one page | Keep the page to sign, and add a schedule of all totals | `TestBugACertificateOfTenContestsHasNoTotals` |
| The `election export` that a release asks for saves nothing, and leaves the locked archives | `IsArchiveOf` compares only the poll's record, and a release is no part of that | Replace or refuse an archive that lacks a logged release | `TestBugAnExportAfterAReleaseKeepsTheLockedArchive` |
| A quorum of 30 at the top of an election's file holds for a region of 20, which can elect nobody | `Draft.Warnings` checks only the minimum of ballots | Check the quorum too | `TestBugAQuorumAboveAContestsElectorateGetsNoWarning` |
| `{Unit #}` and `{Branch/Site}` are mailed as they are. So is a heading with a full stop or a Hindi vowel sign | The pattern of a placeholder takes only letters, digits, spaces and dashes | Match the roll's own headings, and refuse all other braces | `TestBugBracesAroundAHeadingWithASignAreMailedAsTheyAre` |
| In a lossy WebP, white becomes 235 and black 16 | Go's decoder takes VP8's limited range for JPEG's full one | Expand the range in `Shrink` | `TestBugWhiteTurnsGreyInALossyWebP` |
