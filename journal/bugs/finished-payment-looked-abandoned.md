# A payment looked abandoned while its command was exiting

**Found by.** An independent test of the clients, after the first mends.

**Showed.** Of 600 runs of `roll create`, twelve at a time, one or two were refused for another that "did not finish".

**Cause.** The payment's lock was given up before its file was removed.

**Fix.** The command also locks the file itself, until it exits. To give up the first lock later would have widened [the instant in which a kill pays twice](paid-twice-after-the-report.md).

**Cost.** None.

**Test.** `TestAPaymentIsNotAbandonedWhileItsProcessEnds`
