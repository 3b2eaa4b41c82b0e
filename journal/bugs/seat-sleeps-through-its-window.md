# Refusals put a seat to sleep through its window

**Showed.** A seat with no proof of the key, whose fetches had been refused until the close, next woke 47 s after it, with a window of 20 s.
One whose share was refused for 13 s slept through the last 7.

**Cause.** Pauses were shortened only within the window of the proved stage, which for the first seat had long ended. And only the pause
before a fetch was shortened, not that before the work.

**Fix.** Once the key's window is over, the window for shares is the one that counts. Both pauses are shortened.

**Cost.** A seat whose share is refused tries again every 0.8 s until its window ends.

**Test.** `go test ./internal/node/operator/seat -run 'TestBugRefusals|TestBugASeatWithNoProof'`. The simulation runs the same core.
