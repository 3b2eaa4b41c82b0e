# An operator that was starved of processors said that its disk hung

**Found by** an independent test of version 4.1 at its limits.

**Showed.** In a large close on few cores, operators whose folders were in memory said that their disks hung, and stopped their heartbeats.

**Cause.** Work on the keys folder was timed by the clock, which also runs while the work waits for a processor.

**Fix.** The five seconds are counted in fifty steps, each of which also waits in line for a processor. A wait that the whole process shares costs one step.

**Cost.** A starved operator takes longer to notice a disk that does hang.

**Test.** `TestAProcessThatStandsStillDoesNotBlameItsDisk` pauses a process in the midst of such work. The close in which it was seen was not played again.
