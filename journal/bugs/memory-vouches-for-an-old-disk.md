# A machine's memory let an old disk through the gate

**Found by.** An adversarial review of the gate, on real processes, before any release had the change.

**Showed.** At 2 of 3, one replica was down with a sound disk and one was behind. The third came back old, in either of two ways: from a snapshot that included its memory, or on a machine that it had left while the laggard was barred. The two opened. A result was Complete with 3 of 9 receipted ballots, a payment was undone, and the sound replica could not rejoin. Version 3.0 waits, and loses nothing.

**Cause.** The gate believed a file in memory, and a peer that had heard of nothing later. Both were as old as the disk.

**Fix.** [That way through the gate](../memory-across-restarts.md) is gone.

**Cost.** [A restart beside a dead replica](restart-while-another-is-down.md) and [a death in a handover](death-in-a-handover.md) stop the ledger, as in version 3.0.

**Test.** `TestAnOldDiskAndALaggardWaitForTheReplicaThatIsDown` plays the snapshot of the disk. There is no memory left for it to put back, so it also passes on the code that was undone. The review's two cases were run again on real processes, and lose nothing.
