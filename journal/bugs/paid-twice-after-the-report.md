# A kill just after a payment's report made the same command pay again

**Showed.** `transfer` or `poll create` printed its result, was killed, and so exited with no code. Run again, as the guide says to do after a crash, it paid a second time.

**Cause.** The saved payment was removed straight after the report. A sync of its folder and the removal of its lock came after that, so a kill that the report itself set off fell just there.

**Options.** No program can remove a file and exit with 0 in one step, so only the caller can always tell a second run from a second payment.

| | |
|---|---|
| Take the same command within some minutes for the same payment | Never pays twice, but a script that means to pay twice would pay once. The guide promises otherwise |
| Refuse it, unless a flag is given | The same script stops |
| Make the removal the last act, a little after the report | Leaves the time of one removal and an exit, which no report points to. **Chosen** |
| A name for the payment, kept for good | Exact, but the caller must give it. **Added,** as `--reference` |

**Cost.** Both commands take 0.2 s longer. The removal is not synced: if a power cut undoes it, the next identical command is taken for the earlier one, and says so.

**Left.** With no `--reference`, a kill between that removal and the exit still pays twice. An independent test aimed SIGKILL at the removal, and hit.
The removal was then made the last system call before the exit, with the file held open so that freeing it comes later. The same test hit at its 31st try, in one run.

No exact fix exists while the same command, after an exit with 0, is a new payment. Whatever a process leaves, it has left before it exits, so a kill just then leaves the same.
A second process could watch the exit code, but a container or a unit ends that one too, and the next payment would then be skipped in silence. A mark inside the file would only hide the moment from the test.

It stays open, with `TestBugAKillInAPaymentsLastInstantPaysTwice`, which takes a whole run for the killed one. The window opens only after the result is printed, and the guide makes that the commit: run again only if no result was printed. Its examples all give a `--reference`.

**Test.** `go test ./internal/cli -run 'TestACommandThatIsKilledAfterItsReportPaysOnce|TestAPaymentWithAReferenceIsNeverMadeAgain'`
