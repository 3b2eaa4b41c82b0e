# A line far apart

**The question for many machines.** In `federation` the machines mostly waited, with each shard's [line](a-line-that-narrows.md) at its floor. How wide should it be at 80 ms, and where does a poll's time in it go?
One machine cannot say: with the distance simulated, twelve cores are full at 150 polls a second, and a shard must end 200.
