# An audit stopped at a handover, and a quote is refused (the latter open)

**Found by.** The outside check, on real processes.

**Showed.** `audit` exited with 4 if an era began meanwhile. `poll create` was refused as `Underpaid` as a keeper was added.

**Cause.** An audit's proofs must be of one era, and it left beginning again to its caller. Each keeper is paid for room, so the charge rises with the roster, and a request accepts no more than its quote.

**Fix.** `audit.Live` and the command `export` begin again by themselves. `audit.Export` cannot, since it has written to its caller's stream.

**Open.** The refusal. To pay more than the quote unasked would be worse.

**Cost.** An audit that fails for another reason, just as its client learns of an era, is tried once more.

**Test.** `TestAnAuditBeginsAgainInANewEra`. The refused quote [is mended](price-rose-after-its-quote.md).
