# A restore certified a result that a reset had undone

**Found by** an independent test of version 4.1's tools.

**How it showed.** A reset with loss failed an election, and the console said so. Once a backup was restored in the running console, it certified the old winner for up to a minute.

**Cause.** The backup's polls had not been checked against the reset. The restore dropped the client that knew of it, a desk looks for one only each minute, and a certificate did not ask.

**Fix.** A restore checks its polls against the last reset that the desk knew of. A certificate asks the network for its era first, which also covers a console that has just started.

**Cost.** One more read for each certificate, which needed the network already.

**Test.** `TestARestoreCertifiesNoResultThatAResetUndid`.
