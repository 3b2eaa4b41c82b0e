# A replica that was stopped as it entered an era exited with an error, or did not stop

**Found by** reading, while looking for two faults that were each seen once: a replica that died of a SIGTERM just after its start, and one in CI that took over 10 s to close its database.

**Cause.** The reason for the restart was returned as the exit's. And a signal that was caught just before the process started itself afresh was lost with it.

**Fix.** It exits with 0, and stops catching signals before it looks for the last time.

**The two faults.** A real replica got SIGTERM 120 times, up to 0.6 s after its start, on a crowded machine. The 97 that had written a line exited with 0, within 0.12 s. The rest were under 15 ms old, and died of the signal, since no Go program has a handler so soon. Supervisors take that for a clean stop.
The slow close was not seen again. [A full disk](start-on-a-full-disk.md) was one way to it, and no longer is.

**Test.** `TestAReplicaThatIsStoppedAsItEntersAnEraStopsCleanly`. The lost signal has none.
