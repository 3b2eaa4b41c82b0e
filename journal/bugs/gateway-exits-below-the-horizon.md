# A gateway exited after a pause longer than the retention

Found by an independent test of the ballot's path.

**Cause.** The ledger had dropped leaves that it had yet to read, and it took that for a log that cannot be followed.

**Fix.** It begins a new run at the log's head, as it does after a reset with loss.

**Cost.** The voters that it awaited must come again with their tickets, as after a restart.

**Test.** `TestAGatewayBelowTheHorizonBeginsAgain`.
