# A replica that could open few files hung up on its peers, and did not say why

**Showed.** With a hard limit of 1,024 open files, seven replicas logged `cannot reach replica` 47 times in half a minute. With 64, one of three never opened. No log named the limit.

**Cause.** All budgets of connections shrink alike to fit the limit. The peers' is a fortieth of the whole, so at 1,024 it had 11 places, and at 64 one.

**Fix.** The peers' budget no longer shrinks: they are at most six, with 32 connections each. A node that may open fewer than 4,096 files says so as it starts.

**Cost.** Under such a limit a lying peer can use up more of the descriptors.

**Test.** `go test ./internal/node/ledger -run TestAReplicaThatMayOpenFewFiles`. Without the fix it failed only for the missing warning: five replicas did open with 128 files. The first case was not run again.
