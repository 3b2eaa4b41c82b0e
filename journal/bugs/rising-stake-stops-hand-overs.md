# An operator that kept raising its stake stopped others from handing over

**Showed.** A leaver reached two replicas of three, one of them slow. Another operator raised its stake by one coin between their answers.
Ninety seconds later the leaver had not gone.

**Cause.** A leaver needs Q replicas to give the same page of stakes, and they answer at different moments.

**Fix.** The stakes are compared, and drawn by, with only their top five bits. To change those again and again a stake must double every
sixteen times. Whatever else changes a page takes a whole stake, or the time for which an operator must be silent to count as away.

**Cost.** An heir's chance can differ from its share of the stake by a sixteenth.

**Test.** `go test ./internal/node/operator -run TestBugAStakeThatKeepsRising`.
