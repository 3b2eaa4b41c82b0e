# Voters whom other polls kept out until after the close were lost

**Showed.** In a model of the line, with an organiser that keeps uploading, 97 of 100 voters who came in a poll's last second got `Overloaded`, and were late at their next try. On real processes 2 of 12 were.

**Found by** the review of [the lobby](still-polls-shorten-a-line.md). It was a known issue.

**Cause.** A gateway that had no room for a ballot also forgot that it had come in time. And a voter whom two other gateways then called late did not go back to it for 30 s or more.

**Fix.** Any room for ballots can be filled, but a digest is a thousandth of a ballot. From 5 s before the close, a voter whom other polls keep out leaves a mark, of which each poll has its own.
That ballot, and no other, is in time when it comes again. The release waits while such voters keep coming, and the poll's sure places serve them in turn.
Go and JavaScript go back each second to a gateway that had no room, while the others only say "late".

Other rules for who gives way in the lobby were weighed, and not built. An attacker can copy whatever they favour: it can let a batch through now and then, close its polls with the victim's, and open accounts.

**Cost.** If such a voter leaves, the seal comes up to 5 s after their last try, where 4 s after the close is promised. While an attack goes on it can come as late as close + ¾ G. A poll has at most `--line` marks.
A voter who was late everywhere, and whose first gateway had no room, uploads there each second until the seal.

**Still open.** Voters are still turned out, and are lost if they stop sending or the poll's sure places cannot serve them all by close + ¾ G. In the model, with a line of 1,024, batches of 1.5 s and an attack that never stops, the 100 took 131 s.
Marks are in memory, so a gateway's restart loses them. Clients of version 2.0 were not tried.

**Test.** `go test ./internal/node/gateway/line -run 'KeepsOutAtTheClose|Mark'`, the last three stories of `internal/net/voter`, and on real processes `HEAVY=1 go test ./internal/node/gateway -run KeptOutUntilAfterTheClose`.
The simulation's lines are never full, so it makes no marks.
