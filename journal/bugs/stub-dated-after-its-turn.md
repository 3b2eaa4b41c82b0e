# A stub that came while its connection waited was dated late

**Found by.** The lab's checker: 5,000 voters with TLS connections of their own, in a poll's last 8 s, at four gateways that shared one core.

**Showed.** Voters whose stubs had left over a second before the close were told `TooLate`. The result warned.

**Cause.** A trace of each read, beside the kernel's time of arrival, showed it. A connection waited 2 to 3 s for its turn with a few earlier bytes, such as an acknowledgement of settings.
The stub came meanwhile, and lay in the socket until that turn. One that came at 16.26 s was dated 18.26, and the close was at 18.

**Fix.** A connection that waits is read ahead each second, and as its turn comes. On Linux those bytes have the kernel's date.

| Build | Owed and lost, whose request left before the close | Owed and lost, whose request did not |
|---|--:|--:|
| Before | 19, 54 | 94, 40 |
| After | 1, 0 | 41, 42 |

Those are two runs each, on a crowded machine. The one that remains had left within 10 ms of the close. **The run still fails the checker,** for the last column: these voters wrote nothing in time. Handshakes waited for seconds, and the lab was short of processors too; which cost more was not found. They are the known miss of nodes that are far short of those.

**Test.** `TestBytesThatComeWhileTheirConnectionWaitsAreDatedBeforeItsTurn`.
