# Members that sank every poll were never set aside

**Showed.** Two members of four kept their streams and signed nothing. Both gateways named them in 20 polls in a row that failed as `CommitteeUnreachable`, and they had no miss.

**Cause.** Only releases counted as witnesses. A gateway with voters in line cannot release, and gives a report.

**Fix.** From the second edition a report by one of the network's gateways counts as a release does. A report also names members that are slow to answer, which an
organiser could bring about by swamping them with polls. So it does not count against a member that has dealt or given a share since the poll had its key.

**Cost.** A change of the rules. A member that sinks a poll still escapes if it worked for another meanwhile. An honest member gets a miss if two gateways find that it signed nothing
of a poll by the seal, and the next poll whose batch it signs clears that.

**Test.** `go test ./internal/protocol/rules -run 'TestBugMembersThatSink|TestAReportIsNoMiss'`.
