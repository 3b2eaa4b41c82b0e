# Two copies of a console that replaced one voter's link at once gave two votes

**Showed.** One copy replaced voter 5's link while the other was starting to. The voter had a link from each, and both were counted.

**Cause.** The second copy asked first whether the link was revoked, and then for the network's count of numbers. A revocation between the two was in the count, so the copy planned the number after it.
Its own revocation changed nothing and was answered "done", and the count was not beyond its plan. So it gave out a number that no write had paid for.

**Fix.** It reads the count first, as `poll issue` does. A revocation before the second read stops it. After that read, both copies give out the same number.

**Cost.** None.

**Test.** `go test ./internal/organiser -run TestTwoConsolesThatReplaceOneVotersLinkGiveOneVote`, which fails without the fix.
