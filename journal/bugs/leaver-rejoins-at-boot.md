# An operator that had left rejoined at the next boot

**Showed.** By reading: the runbook enables the unit, and an operator that is started after it has left joins afresh. So a reboot would
lock its stake again, for a week at least.

**Cause.** Nothing on the machine said that it had left. Its exit status is that of any clean stop.

**Fix.** It writes `keys/left` as it exits, and the unit does not start while that is there. An operator that is started by hand rejoins as
before, and removes the file.

**Cost.** To rejoin under the unit, remove the file. A crash between erasing the last key and writing it led to a rejoining, [until later](leaver-that-was-off-rejoins.md).

**Test.** `go test ./internal/node/operator -run TestALeaversUnitDoesNotRejoinAtBoot`, which reads the unit's condition. It was not run
under systemd.
