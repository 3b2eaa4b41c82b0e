# Five outputs that left out or spoilt what an organiser needs

**Found by.** An independent test of version 4.0, in plain use of the commands.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| The certificate of ten contests with paper named the winners, and had no totals. Nor had one of a contest with over six candidates | It dropped them to fit one page | The page to sign stays, and a schedule behind it has every total. The console makes that from a result's saved JSON, so results that 4.0 saved get one too | `TestACertificateOfManyContestsAndCandidatesHasEveryTotal` |
| The `election export` that a release asks for saved nothing, and left the locked archives | It compared only the poll's record, and a release is no part of that | A kept archive gets a logged release that it lacks. It is not fetched again, since the network may have dropped its ballots | `TestAWholeElectionEqualsASeparateCount` |
| A quorum of 30 at the top of an election's file held for a region of 20, which could elect nobody | Only the minimum of ballots was checked | A warning, in `organising.Warnings`. It is no refusal, since members may join | `TestAQuorumAboveAContestsElectorateGetsAWarning` |
| `{Unit #}` and `{Branch/Site}` were mailed as they are. So was a heading with a full stop or a Hindi vowel sign | The pattern of a placeholder took only letters, digits, spaces and dashes | Any heading is filled in, and all other braces are refused | `TestBracesAreFilledInOrRefused` |
| In a lossy WebP, white became 235 and black 16 | Go's decoder takes VP8's limited range for JPEG's full one | `Shrink` expands the range | `TestWhiteStaysWhiteInALossyWebP` |

**Cost.** A certificate prints on more than one page. A message can have no brace as plain text.
