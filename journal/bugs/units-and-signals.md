# A node that a signal ended stayed stopped

**Showed.** By reading the units against systemd's manual. `Restart=on-failure` takes a death by SIGHUP or SIGPIPE for a clean stop. A Go program dies of SIGPIPE
when its log's socket breaks, even if it was started with that signal ignored, which a trial confirmed.

**Cause.** The units had never met systemd.

**Fix.** Replicas and gateways are always restarted. An operator must stay stopped once it has left, so its unit names the two signals. The gateway's unit says how
long it may take to stop, since it needs 33 s and systems differ. The runbook says how to let a node write in another folder.
Exit code 2 is a mistake in the settings, but a panic too, so it must go on restarting. A gateway writes no file, and no node needs another family of sockets.

**Cost.** None.

**Test.** `go test ./deploy -run 'TestSystemdReadsEveryLineOfTheUnits|TestANodeThatASignalEndsIsStartedAgain'`. The first runs `systemd-analyze verify`, which found nothing in version 252.
**The units have still not run under systemd,** which is not the init of the machine that tests them.
