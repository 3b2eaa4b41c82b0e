# An organiser's own gateways could give honest members misses

**Showed.** In the rules, a poll with a gateway of its own, and with reports from two of the network's, gave a miss to all four of its members. The flood itself was not staged.

**Cause.** From the second edition a report counts as a witness, and it names members that have owed an answer for a second. Members serve batches in the order of arrival. An organiser can bring four gateways
that fill those queues, ask for a seal 5 s after the close, and cast through the network's gateways at the last moment. Checking batches does not count as work for another poll.

**Fix.** No report counts in a poll that has gateways of its own. Releases count as before, since they name only members that have no stream.

**Cost.** Members that sink only such polls get no miss. An organiser who floods the same members through other polls, which had their keys earlier, may still make one; it takes three,
ten minutes apart and with no batch signed in between, to set an operator aside for an hour.

**Test.** `go test ./internal/protocol/rules -run TestAReportIsNoMissInAPollWithGatewaysOfItsOwn`.
