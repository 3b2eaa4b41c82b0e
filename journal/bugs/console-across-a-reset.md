# A console that runs across a reset with loss does not finish a launch

**Open.** No fix has been tried, and it has no test yet.

**Showed.** A console was left running while the ledger was reset with `--accept-loss`. It paid for its next poll, stayed at "launching", and said "Check your connection". A restart cured it.

**Found by** the tester b2-clients.

**Cause.** Not traced.
