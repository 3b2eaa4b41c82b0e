# A dealing that took over a minute to upload was never accepted

**Showed.** With each operator's uplink held to 160 kbit/s, a dealing of 6 of 11 takes 77 s. Every member uploaded for the whole of a key window of three minutes,
and the poll failed as `KeyGenTimeout`, naming all eleven (P4, P33). The same at 17 of 32 and 448 kbit/s.

**Found by** the tester t-ballots (its fifth find).

**Cause.** A replica gave a request's body a minute, however well it was moving. Behind that, the operator gave up each write after 90 s. Either way the dealing was sent again from its start.
Downloads had the same fault: a call with no deadline, such as a member's for its slices or its fellows' keys, had a minute in all.

**Fix.** A body has a minute for each 64 KiB, as a reply already had. So has the answer to a call with no deadline, up to ten minutes. A dealing's write lives until the key window ends, up to eight minutes.

**Left.** No write may live over ten minutes, so a dealing must arrive within seven and a half. By arithmetic that is 8 kbit/s at 6 of 11 for each of [its copies](slow-dealing-sent-to-all.md). The 77 s above were three of them.

**Cost.** A stranger that sends 64 KiB a minute can keep a long body coming. It is charged for the memory and evicted as before. A server that trickles an answer, when no other answers, holds a call for ten minutes and not one.

**Test.** `go test ./internal/net/... -run 'ABodyEndsFor|ACallEndsFor|ASlowWrite'`
