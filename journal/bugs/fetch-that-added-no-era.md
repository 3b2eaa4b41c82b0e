# `genesis fetch` did not say that it had added no era

**Found by.** The outside check's `handovers`, with seed 4101, on a crowded machine.

**Showed.** Just after `handover submit`, the runbook's next step said that the file exists already, with the hint to move it away.
After a second handover it would have succeeded, and the keeper would have published a file that lacks the era.

**Cause.** `submit` returns once the charter is logged, and gateways learn of an era only when it opens: here 0.8 s later.
If the gateways offered no era, `fetch` took the file for one that it must not replace. If they offered only known ones, it wrote the same file and printed what it prints on success.
[An earlier mend](first-gateway-spoils-the-eras.md) saw the same message, and blamed only the first gateway.

**Fix.** A file of the same network is never refused, as the help says. If nothing was added the command says so, and what to do; `--json` has `unchanged`.
It cannot tell an era that is about to open from none, so that is no error. `submit` does not wait for gateways, since an era may open only once newcomers have copied the ledger.

**Cost.** None.

**Test.** `TestScripts/accounts.txtar` and `TestNoPassOutlivesAResetWithLoss` in `cli`. The outside check now looks for the era in the file.
