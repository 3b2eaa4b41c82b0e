# Fourth session: testers' leads about the nodes, and what came of each

None was dismissed.

| Lead | Outcome |
|---|---|
| Voters who found the line full were told `TooLate` | [Mended](full-line-called-late.md) |
| Thousands of batches cannot be repaired in 30 s | True, and [open](large-repair-takes-minutes.md) |
| A gateway turns members away if the settings move its key | The runbook forbids that move, and [the command now refuses it](gateway-moved-under-its-key.md) |
| Operators lose a ledger whose replicas all move quickly | It was for good, and the runbook allowed it. [Mended](operators-left-behind-by-a-move.md) |
| Decryption waits for other polls' keys on slow uplinks | True, and [open](shares-behind-dealings.md) |
| `min_ballots` above `max_voters` is charged | [Mended in the libraries](minimum-above-the-roll.md); the ledger keeps its promise, and fails the poll by name |
