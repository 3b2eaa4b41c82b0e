# What liars can still do, and other leads that now have tests

**Found by.** Reviews, by reading; and the last by an independent test of the clients. Each is open. The mends were weighed, and none was built.

| What the test shows | Why it is left | Test |
|---|---|---|
| A gateway that says it awaits somebody holds a seal for all of G | It looks just like one with a crowd, whose voters a shorter wait would lose | `TestBugALyingGatewayHoldsASealForNobody` |
| A liar's ticket turns `TooLate` into `NotCounted` | To check its signature would not help, since a gateway can sign any date. To go by the voter's clock would tell some who were really lost that they were late | `TestBugALiarsTicketHasALateVoterToldNotCounted` |
| A liar puts off an `OverWeight` | Only once the log's room for the poll's refusals is used up, and that must be bounded | `TestBugALiarPutsOffAnOverWeightThatHasNoProof` |
| The log's audit passes a registry that lacks an operator | It would have to repeat each edition's rules for operators, and the same quorum could then log that operator as away | `TestBugNoAuditShowsAnOperatorLeftOutOfARegistry` |
| An archive of version 2 passes with a revoked pass counted | It has a revocation only beside a ballot that was skipped for it, and that format is fixed | `TestBugNoAuditShowsARevokedPassCountedInVersion2` |
| A closed motion counts as open until its seal | Only the seal proves a close. By a wrong clock or a hidden extension, a vote would go to the other motion, where now nothing is cast | `TestBugAClosedMotionIsCalledOpenUntilItsSeal` |

## Shown not to happen

A gateway that keeps restarting was said to hold a seal until its last moment. With real nodes of edition 4, runs of 30 ms to 5 s, and five minutes of grace, the poll was sealed within 40 s each time. A new run's first beat clears it.
`TestAGatewayThatKeepsRestartingHoldsASealOnlyOnce` keeps two of those cases.
