# A `poll create` that was interrupted while it waited for the key paid twice

**Showed.** Ctrl-C or SIGTERM after the passes were written, and then the same command again: two polls, and two charges. A kill at that moment did no harm.

**Found by** the fourth session's tester of clients.

**Cause.** The saved payment was kept after a list of errors, and forgotten after any other. A bare "canceled" was not on the list.

**Fix.** It is forgotten only once the poll is open or has ended.

**Cost.** Until the command is run again, a `poll create` with other flags pays nothing, as after a kill.

**Test.** `go test ./internal/cli -run TestACreateThatIsInterruptedWhileItWaitsForTheKeyPaysOnce`, which fails without the fix.
