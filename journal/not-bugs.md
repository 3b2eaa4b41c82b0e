# Known issues that were not bugs

Version 3.1 listed these among its open bugs, each with a test that was expected to fail. No mend could ever have made those tests pass: in each, a sound
history and the faulty one leave the same bytes on every node that must decide. They hid the bugs that can be mended, so each is now a stated limit, with its argument.

| Limit | Stated in | The test that went |
|---|---|---|
| Voters who reach no node leave no warning | [the limits](../docs/limits.md#what-no-design-can-mend) | `TestBugACutThatOnlyVotersMeetLeavesNoWarning`, `TestBugAnOutageOfALoneReplicaHidesACutOfEveryGateway` |
| Nor do those of a dropped gateway that no node reaches | the same | `TestBugAGatewayThatHasNotHeardOfItsDropLosesVotersWithNoWarning` |
| An outage until the last moment loses waiting voters | the same | `TestBugBallotsInLineAreLostToAnOutageThatOutlastsTheSeal`. A plain test still checks what they are told |
| A voter who is still sending can be given up | the same | `TestBugAnUploadAheadOfItsStubKeepsNoVoterAwaited` |
| A member with read-only keys gives no share | the same | `TestBugAMemberThatCannotWriteToItsKeysGivesNoShare` |
| Restored keys answer a fork twice | [SECURITY.md](../SECURITY.md#who-must-collude) | `TestBugRestoredKeysAnswerASecondTotal` |
| Q retired keys forge a receipt offline | the same | `TestBugRetiredKeysForgeAReceiptThatIsCheckedOffline` |
| Q liars leave operators out, or count a revoked pass of version 2 | the same | `TestBugNoAuditShowsAnOperatorLeftOutOfARegistry`, `TestBugNoAuditShowsARevokedPassCountedInVersion2` |
| Liars keep heartbeats out | the same | `TestBugHeartbeatsThatAreKeptOutTakeMostOfTheStakeFromTheDraw` |

The tests are in 71e4a018. Turning them round, to assert the loss, was rejected: such a test fails only when the product gets better.

The last line has a partial mend that we did not build. Replicas could depose a leader that leaves forwarded writes unlogged, which would stop a lone liar. But overload also leaves writes unlogged, so a flood would cause elections at a close.

## Listed again in version 4.1

A promise that is broken is a bug, whether or not it can be mended. So five of these tests are back among [the known issues](../docs/known-issues.md#no-safe-fix): the site that is cut off, the dropped gateway, the voter who is still sending, the read-only keys and the heartbeats. No new fix was tried.

The lone replica's test now passes, since [its silence hides no cut](workloads-of-version-4.md). One with three replicas has its place.
