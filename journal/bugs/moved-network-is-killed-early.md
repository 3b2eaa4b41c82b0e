# A moved network that is killed as it opens stays closed (open)

**Found by.** An adversarial review of the gate, on real processes.

**Showed.** All three replicas were copied, opened, and were killed once the first had dropped its mark. They did not open again.

**Cause.** Each drops its mark when it has signed. Two copies beside an original are also how two separate restores look.

**Fix.** None. Each replica would have to record that these very files have been through the gate, before it votes. Excusing them without that would let two restores lose data.

**Cost.** The keepers must delete the marks. Nothing is lost.

**Test.** `TestBugAMovedNetworkThatIsKilledAsItOpensStaysClosed` fails, as expected. It sets the marks as the kill leaves them, so a fix must make it play the opening too.
