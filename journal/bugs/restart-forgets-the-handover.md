# A replica that was killed in a handover asked for its record only after 2 s

**Showed.** In the outside check of 99af75ba, seed 80417, in `handovers` and `handovers-apart`. A replica that stayed was killed before it had stored the new era's record, and was started again within a second.
The first pause met a close with G = 5 s, and 43 owed ballots were lost. From the nodes' logs, in seconds after `submit`:

| Killed | Started | Had read its folder | Entered the era | A leader | The checker's pause |
|--:|--:|--:|--:|--:|--:|
| 0.4 | 0.6 | 2.5 | 4.7 | 5.1 | 5.4 |
| 0.3 | 1.1 | 1.3 | 3.3 | 3.7 | 4.0 |
| 0.4 | 1.0 | 1.3 | 3.5 | 4.1 | 4.2 |

**Cause.** A replica that has said it is ready asks for the record every 50 ms. A restart forgot that word, so the replica came up in the old era and first asked after 2 s. The others waited for it at their gates.
We suspected the parting's wait for the dead replica. That was wrong: its port refused at once, and the others who stayed had all stopped by 0.8 s.

**Fix.** A replica or newcomer that starts with the charter of a handover that has not begun asks as if it had just given its word. Only the time of a question changes: a record is checked as before.

**Not chosen.** Having every replica ask as it starts would change every restart, for the sake of this one. Opening the gate without the dead member would weaken its rule.

**Left.** The ledger still waits while that member is down, and then for its two starts. In the first row, every replica that stayed took 1.6 to 1.9 s to read its folder, with syncs of 229 ms. That is [the slow restart](slow-restart-loses-voters.md).

One run of the mended build, with three such faults and all nodes on two overloaded cores, **still failed:** P54 with pauses of 3.1 and 3.4 s, and P5 once. It lost no ballot.
One victim there missed the record, and entered the era 0.6 s after it had read its folder, where those above took 2.1 to 2.2.

**Cost.** After a ceremony that was given up, a start asks each peer 20 small questions a second for two minutes.

**Test.** `go test ./internal/node/ledger/handover -run MissedTheRecord`.
