# A handshake waited 30 s for a machine that had gone

**Showed.** A machine took a caller's first message, and then answered nothing, as after a power cut. The caller waited 30 s, where version 2.0 waited 5.

**Cause.** Callers had been told to [bear with a slow handshake](operators-keep-a-slow-ledger-down.md). One that waits sends nothing, so it does not hear that the machine is back, and it makes no second connection meanwhile.
It takes a replica that is paused or has a queue, and then loses its power or its link.

**Fix.** Until the server first answers, the caller's kernel probes its machine, and gives up after 5 s of silence. A busy machine's kernel answers, and that wakes no process.

**Cost.** A packet every 2 s for each handshake that waits. Behind a proxy, or if the first message itself is lost, the wait is still up to 30 s.

**Test.** `go test ./internal/net/transport -run TestAHandshakeDoesNotWait`, on Linux.
