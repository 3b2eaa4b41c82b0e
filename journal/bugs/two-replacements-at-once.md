# Two copies of a console that replaced links at once left a voter with none

**Showed.** Each copy planned to give out number 30, and revoked its voter's link. The one that then saw the network's count at 32 gave no link, and
could never replace that voter's again. An addition that met a replacement raised the roll, and added nobody. Two copies of a register did the same.

**Cause.** The count showed that another write had been made, but not whether before or after one's own.

**Fix.** From edition 2 the leaf of a revocation or an enlargement has `numbers_used`, the count just after it. So the log says which numbers each write
paid for. A console or `poll issue` that finds the count beyond its plan reads its own leaf, and gives out those.

**Cost.** A few bytes in those leaves, and one more read in such a race. In edition 1 the copy that loses still refuses, and says what to do.
The race for a poll's [very last spare number](last-spare-number.md) was mended later.

**Test.** `go test ./internal/organiser -run 'TestTwoConsolesThatReplaceLinksAtOnceLeaveAVoterWithNone|TestTwoConsolesThat'`, and
`go test ./internal/cli -run TestARegisterThatIsOvertaken`. The first now also votes with the other copy's link.
