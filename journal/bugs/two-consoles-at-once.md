# Two copies of one console that added a voter at once gave both the same link

**Showed.** Two computers ran one backup. Each read a roll of 30, raised it to 31, and made link 30. Two copies of a register did the same.

**Cause.** The ledger answers "done" to an enlargement whose size has been reached, whoever reached it.

**Fix.** `Client.Claim` notes the log's size, saves its signed write, sends it, and reads the log from there to the leaf that raised the roll.
That leaf has its write's nonce, and only its author may use the numbers. After any addition or replacement the roll is also
read again, and the numbers are not used if the network has counted further.

**Cost.** An addition reads the leaves that the whole network logs meanwhile. If its write was lost for hours and another copy raised the roll
after that, it reads all of those, over several tries. The copy that loses a replacement has revoked the old link and gives no new one: it says to add the voter anew.

**Test.** The first fails without `Claim`:

    go test ./internal/cli/organiser -run TestBugTwoConsolesAtOnceGiveTwoVotersOneLink
    go test ./internal/cli -run TestTwoRegistersDoNotShareANumber
