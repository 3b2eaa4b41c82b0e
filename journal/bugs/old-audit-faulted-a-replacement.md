# One replaced link made version 2.0's audit call an honest poll faulty

**Showed.** On a network that had been upgraded, `poll issue --replace` made version 2.0's `audit log` report a forgery for good, and its `audit` of that poll could say "ballot dropped". Auditors are strangers, who keep the binary that they have.

**Found by** the tester u-ops (its third find).

**Cause.** [An earlier fix](last-spare-number.md) signs the field `Revoke.replaces`. Version 2.0 cannot encode a write with a field that it does not know, and takes that for a false signature.

**Fix.** A nonce that begins with `replaces` says the same, and the console and `poll issue` now use that. Edition 1 passes over it, as version 2.0 does, so they no longer ask which edition is in force. The field still works.

**Cost.** A change to edition 2, which no release has had. Such a nonce has 64 random bits.
By reading, version 2.0's audit also faults the seal of a poll that a gateway released with voters in line. That count must be signed, so the changelog and the auditors' guide say to upgrade first.

**Test.** `go test ./internal/protocol/rules ./internal/organiser -run 'TestANonceCanSay|TestDesk/version_2.0'`. Both fail without the fix.
