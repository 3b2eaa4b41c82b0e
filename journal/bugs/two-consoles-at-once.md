# Two copies of one console that added a voter at once gave both the same link

**Showed.** Two computers ran one backup. Each read a roll of 30, raised it to 31, and made link 30. Two copies of a register did the same.

**Cause.** The ledger answers "done" to an enlargement whose size has been reached, whoever reached it.

**Fix.** `Client.Claim` saves its signed write, and the ledger's outcome names a leaf only if that very write raised the roll. For several
voters at once it also reads the log from just before it signed, to see that no smaller enlargement came first. After any addition
or replacement the roll is read again, to see whether the network has counted further.

**Cost.** Adding several voters reads the leaves that the whole network logs until the write is made. The copy that loses says so, and
adds nobody. Replacements have [a fix of their own](two-replacements-at-once.md).

**Test.** The first fails without `Claim`:

    go test ./internal/organiser -run TestTwoConsolesAtOnceGiveTwoVotersOneLink
    go test ./internal/cli -run TestTwoRegistersDoNotShareANumber
