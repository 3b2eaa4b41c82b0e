# A write that was refused for a fast clock was made later

**Showed.** A clock was over five minutes fast. The transfer was refused as `Malformed`, and the payer set the clock and paid
again. A gateway then sent the first write once more, and the payee held 200.

**Cause.** The client dated writes by its own clock alone. One that expires too far ahead becomes valid as time passes.

**Fix.** Before it signs, a client compares its clock with ledger time and, if that differs, with the gateway's own. If it is over
four minutes off it sends nothing, and says by how much. Should a gateway lie that the clock is right, the refusal is unsigned,
and so is reported as not known yet.

**Cost.** One round trip before a write; in Go at most once in ten seconds. A clock that is four to five minutes off used to work.

**Test.** `go test ./internal/net/client -run
'TestATransferThatWasRefusedForAFastClockIsMadeLater|TestAWrongClockCostsOnlyAMessage'`, and `TestTheModulePaysOnNobodysWord`
in `web/browsertest`.
