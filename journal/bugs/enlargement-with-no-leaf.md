# With a replica of version 2.0, no voter could be added, and each try spoilt the roll

**Showed.** With an outcome that named no leaf, the console raised the roll, said that another copy had done so, and gave no link. The roll then
had a voter whom it did not know of, which stops every later addition. `poll issue` shares the code.

**Cause.** That an enlargement was not the one that raised the roll has no proof. A replica of version 2.0 says so of all, and a liar may.

**Fix.** Only "it was" is taken from the outcome, with its leaf. Otherwise `Claim` reads the log up to the leaf that raised the roll, and looks whose it is.

**Cost.** In that case, the leaves that the network has logged since the write was signed, up to that one.

**Test.** `go test ./internal/organiser -run TestAVoterIsAddedThoughTheLedgerNamesNoLeaf`
