# An operator that left while it was off registered again at its next start

**Showed.** On real processes, with no fault, in 4 of 6 operators that had keys of polls. Their stakes were locked again.

**Found by** the tester of operations, in the fourth session.

**Cause.** Only its old epoch key told such a process that it was still leaving, and not started in order to rejoin. It erased that key first, and its polls' keys a moment later.

**Fix.** Before it erases anything it writes `keys/leaving`, which stays until `keys/left` is written. That also covers [a crash in between](leaver-rejoins-at-boot.md).

**Cost.** One more file, which version 2.0 ignores.

**Test.** `go test ./internal/node/operator -run TestAnOperatorThatLeftWhileItWasOffRejoins`.
