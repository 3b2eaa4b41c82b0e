# A gateway died with its line, and the result gave no warning

**Showed.** One gateway of two lost its power in a poll's last second. A vote of 2 to 30 was published as 2 to 0, with no warning, and audited "ok".
If the gateway was restarted before the seal, the record showed not even a lapse.

**Cause.** `ShutOut.Possible` took every waiting voter to be in line at two gateways, which is false in the last second. A late `serving_since_ms` counted only if every gateway had one.

**Fix.** Any one lapse warns, and so does any one release by a gateway that did not serve the poll throughout. That follows from the seal alone, so a note that is late or lost
cannot take the warning with it. A gateway that starts within ten seconds after a poll's key reports the end of those seconds, or it would pass for one that was only slow to hear of the key.

**Cost.** Every result warns while one of its gateways is down, since one that is only cut off still takes voters. So does one that is [open during a gateway's upgrade](early-restart-and-no-warning.md).
A restart earlier than that does not warn, though a voter who had left may have been lost in it.

**Test.** `go test ./internal/node/gateway -run TestBugAResultDoesNotSayThatAGatewayDiedWithItsLine`. Its voter now leaves, since one who stays is [no longer lost](gateway-lost-its-line.md).
`TestARestartDuringTheVotingShows` in `internal/protocol/seal`; and the simulation demands a warning for every ballot that is left in line.
`TestAMissingCountIsUnknown` and `TestADeadGatewaysHoldLapses` demanded the silence, and now demand the warning.
