# `poll issue` did its work twice after a signal

**Found by.** An independent test of the clients.

**Showed.** SIGTERM came as the passes were written. The command finished, timeout(1) reported 124, and the rerun added the voters again.

**Cause.** The issuing was forgotten without a look at signals.

**Fix.** As for a payment, it is kept for 0.2 s after the report, and for the rerun after a signal.

**Cost.** 0.2 s for each command. SIGKILL between the forgetting and the exit is [as for a payment](paid-twice-after-the-report.md).

**Test.** `TestAnIssueThatIsInterruptedAndRunAgainAddsOnce`
