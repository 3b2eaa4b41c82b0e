# `poll issue --replace --address` checked nothing

**Showed.** With another voter's address, that person was sent two links, and both were counted. With `cy@@example,org` the pass was revoked for an
address that cannot exist.

**Cause.** The flag went straight into the register.

**Fix.** Before anything is revoked the address is held to the rules of a roll, by the same code as in the console, and must be no other voter's.

**Cost.** None.

**Test.** These fail on version 2.0:

    go test ./internal/cli -run 'TestReplaceGivesAPassToAnotherVotersAddress'
