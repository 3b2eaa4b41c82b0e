# A large election's list of polls could not be decoded

**Found by.** An independent test of version 4.0.

**Showed.** In an election of 256 contests with short titles, a member got their ticket during a stall of two seconds. They never uploaded their ballot, and were not counted. The result warned.

**Cause.** A guess is confirmed by `ListJobs` for the roll. That answer has one page, and skipped the check that cuts other pages before they are too dense for `wire.Unmarshal`. The gateway refused its own replicas' answers from about 230 polls, and the voter retried until the seal.

**Fix.** A list that would be refused gives only each poll's id and stage, which is all that a voter reads. Gateways and clients of 4.0 take it too. A shorter list is unchanged, so a program that reads its titles keeps working.

**Cost.** None. It needs Q replicas of version 4.1.

**Test.** `TestARollsListCanBeDecodedAtEveryLength`
