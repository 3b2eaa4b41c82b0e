# `poll issue` gave a member a second pass if it did not find the register

**Showed.** With the register in another folder, `poll issue --roll` gave Ann a second pass, and both were counted. An old copy of the register did
the same.

**Cause.** A register that was not found counted as empty, and nothing compared it with the network.

**Fix.** A new number is given out only if the register knows as many voters as the network's roll has, on the word of two gateways. Otherwise the
command refuses, and says to name the latest register. If that is lost, `--first 0` with the whole first roll makes it again, and `--recall` names
those who were added since. A spare number whose voter the register lacks is never issued again.

**Cost.** A pass can no longer be replaced or added without a register. A poll that began with no voters has no count on the network, and
[a cure of its own](old-register-with-no-roll.md).

**Test.** These fail on version 2.0:

    go test ./internal/cli -run 'TestOrganiserIssueWithoutTheRegisterGivesASecondPass|TestAnOldRegisterAddsNobody'
