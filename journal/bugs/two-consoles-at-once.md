# Two copies of one console that add a voter in the same moment give both the same link (open)

**Showed.** Two computers run one backup. Each reads a roll of 30, raises it to 31, and makes link 30. Two copies of a register do the same.

**Cause.** The ledger answers "done" to an enlargement whose size has been reached, and nothing tells a registrar whose write it was.

**Fix.** Only in part. A copy that comes later sees the larger roll and refuses, and one that sees after its write that the network has counted
further refuses too. What is left is two additions of the same size that overlap, from the first one's read of the roll to its write. The cure is in
the rules: the roll must record which write last raised it.

**Cost.** If the later of two copies has revoked a link and then finds that the network has counted further, it gives that voter no new link, since
the number may be taken.

**Test.** It is expected to fail; `STRICT=1` shows that.

    go test ./internal/cli/organiser -run 'TestBugTwoConsolesAtOnceGiveTwoVotersOneLink'
