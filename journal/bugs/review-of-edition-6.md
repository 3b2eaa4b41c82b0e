# A review of edition 6, and of how a replica stores

**Found by.** A tester who wrote none of these changes.

## Mended

**The console took moved members off a contest twice.** Its size fell by them, but they were still among those who had "left or moved without voting", and in its list of voters. So "Did not vote" was too low by their number.
A contest of edition 6 now leaves them out of all its figures. They still take its room.

**One who left, and came back in another constituency, counted in both turnouts.** On real processes 24 members made contests of 9 and 16. Only a present member's move lowered a size. A return does too now.
`TestAContestsFiguresAllLeaveOutThoseWhoWereMoved` shows both.

**A slow clock let a lone liar hide a motion that had just opened.** The replicas listed it, but it was no rival unless it had opened by the voter's clock. Their signed time corrected that only for a fresh list, and a liar can call its list old, or hold the answer back.
The guess is now also dated from when the question was sent, which a gateway can only make later. This was found by reading, and shown in simulated time alone: `TestASlowClockHidesNoMotionThatHadJustOpened`.
It costs a second question where another poll is listed, and the clock is slow or the first had to wait.

## What held

- Two replicas of each version, in edition 5, through elections, moves and a restart. Their stores differed only in the keys in which two of 4.0 differ.
- The outside check's rolling upgrade from 4.0, with 30 faults, among them wiped and old disks, and snapshots. It faulted only that the log began in edition 5, since it expects 3.1.
- An election of 4.0 that was open as edition 6 began. A second constituency's link was refused to both versions' commands, also after the first contest's seal, a restart of all replicas and a wiped one.
- 4.0's `vote`, `results` and `roll replace` on polls of edition 6. Its audits faulted a size that fell, until [that was kept beside the size](contest-size-never-falls.md).
- Regional, closed and cancelled contests on a network with one gateway.
- Three handovers and a reset in edition 6, with one gateway. The outside check faulted no count, and only the pauses of up to 4.7 s, on an overloaded machine.
- The prover without assembly, and 1.6 million inputs to the two ways of reading a command.

## Leads

- A fast clock dated a guess too late. That [is mended](liar-waits-for-a-motions-end.md).
- A fall is lost if another change of the roll overtakes it, or if 4.0 made the move. The size is then as in 4.0.
