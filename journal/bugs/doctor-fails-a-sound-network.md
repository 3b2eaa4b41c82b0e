# `doctor` fails a sound network of edition 3

**Showed.** In the runbook's test, once it founded edition 3.

**Cause.** For an operator it dialled the gateways' streams, which are gone, and wanted a data folder, which is never made. And it called every box ill for the 10 s after a start.

**Fix.** It asks for neither, and waits up to 15 s for a box that lacks nothing.

**Test.** `go test ./internal/cli/doctor -run TestExamine`, and `TestRunbook` in deploy.
