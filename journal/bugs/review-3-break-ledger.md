# Breaking the third review's fixes: the rules, and what a gateway relays

By somebody who wrote none of them.

**Reads by the best of Q.** Two gateways, from before and after, on one real ledger of five replicas with Q at three; 200 reads each.

| Read | Replicas' processor time, before and after |
|---|---|
| A voter opens a poll | 1.6 and 1.3 ms |
| An open poll, with a stage | 1.5 and 1.4 ms |
| An open poll, with none | 3.3 and 8.7 ms |
| A poll that is complete, failed or cancelled | 1.2 to 1.5, and 1.2 to 1.7 ms |
| A checkpoint | 7.7 and 6.7 ms |

With one or two followers paused, no read at the new gateway took over 0.2 s. With three, ended polls and a named stage were still answered.
Mended: [audits with fewer than Q in reach](audit-needed-q-replicas.md), [our own repeated reads](repeated-reads-asked-every-replica.md), and [a note that never comes](missing-note-held-reads-up.md).
With a majority but fewer than Q, the latest record of an open poll stays `Unavailable`: that is the fix's cost.

**No draw in the last 2.5 s** only changed how a poll failed. It is [narrowed to a second, and the bug is open again](election-after-a-late-draw.md).
Of 16,000 harsh seeds one then failed, 9115193, as it does without that change: a replica lags, and members are blamed.

**`replaces`.** On real processes the last spare number went to one replacement, and that poll passed both verifiers, from its archive and live.
By reading: edition 1 refuses the field with no change of state, as version 2.0 does, and a false edition only delays. The same for `Expired`, and for `passWrite`.

**Changed tests.** `outage.txt` is as it was. `world_test.go` follows the ledger's own call. The tests of the note and the agreed roll are as strict.
`TestAReadWithAProofTakesOneReplica` demands less, rightly: a read with no stage cannot both take one replica and be the latest.

**Not tried.** A flood, a rush, a ledger with version 2.0 replicas, and real processes with Q above a majority.
