# A review of the handover's token, the gate and named payments in the store

It found no fork, lost write or closed ledger on real processes.

**Mended.** [The token trusted the silence of version 4.0](token-beside-version-4.0.md). [A test of a hung disk failed by chance](hung-disk-stops-the-ledger.md). `/readyz` on a full disk and on a damaged database now has tests.

**Held on real processes.**

| Tried | Outcome |
|---|---|
| Ten handovers under transfers, at 3 of 4 and 3 of 5. In each a member was killed, wiped or paused near its restart | The rest served within 1.2 s. All 1,208 confirmed transfers were made once |
| Named payments, repeated from empty folders after an upgrade from 4.0, an empty disk, a snapshot, a backup, a total outage, a handover and a reset without loss | Each was made once, and no replica went astray |
| A replica of 4.0 that installs a snapshot of edition 6, and is then upgraded | It stops with the remedy, and later agrees with the rest |
| A stayer whose disk fills in a handover, and that restarts so | The rest go on. It stops cleanly, says why it waits, and rejoins |
| A stayer that misses a handover, and then cannot read either `ORIGIN` | It catches up, and its mark goes |

**Only read.** The peer that is left on version 2, the candidates of 4.0, the run with a charter, the quick stop, the watches in a short window, and the storing that outlives its call.

**Tests that were rewritten** for the token, version 2, the full disk, `ORIGIN` and `/readyz` are as strict. `TestAReplicaOfVersion30CountsAsBlank` still demands a closed gate. The test of a silent stayer now cuts off the second seat and not the third, at three sizes.

**Leads.**

- A peer counts as outdated only once its status has been heard. A replica that opens by a marker while a peer of version 2 is down would take raft's messages from it.
- Blobs may still be put on such a peer, which never applies the entries that would keep them.
- Two copies of a machine's memory would both hold its token. At five seats their majorities need share only themselves.
- Named payments were not tried through a reset with loss.
