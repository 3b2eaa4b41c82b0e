# Voters with tickets are lost if every gateway is out at the close (open)

**Showed.** In the simulation. The only gateway fails 50 ms before the close. Version 2 lost nobody if it was back within 10 s. Now an absence of 1.5 s loses nobody, and longer ones do. The result warns.

**Cause.** With no live gateway, a poll is sealed at its close + W. [The design](../edition-3.md) chose that over waiting until the close + G. P10 is not broken, since it asks that the gateway lasts.

**Fix.** None was tried. A longer wait would change the rules, and delay every seal of a network whose gateways are gone.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugVotersWithTicketsAreLost`, which is expected to fail.
