# Suspects in the ledger

**Found by.** Reviews and independent tests, each only by reading. None was shown on real processes.

## Mended

| Suspect and cause | Fix and cost | Test |
|---|---|---|
| The gate put off a blob's date with no sync, and a sweep that had read the old date still deleted it | A sweep spares a blob whose date has changed. A start that puts off a date takes one sync more | `TestADateThatIsPutOffOutlastsASweepAndAPowerCut` |
| A stayer without its era's secrets waited as a newcomer, and so said `Ready` without being level | It refuses | `TestAStayerThatCannotTakeItsSeatIsNotReady` |
| After a loss that was dated ahead, a second with only restored floors used polls' numbers again | It allows for as many as a true floor could show. Its charter may then be dated ahead too | `TestALossAfterOneThatWasDatedAheadReusesNoNumber` |
| Spilled slices could take a disk's last 2 GB | They leave 1 GiB free, and are added up again | `TestASpillLeavesANearlyFullDiskAlone` |

## Left, and not tried

| Suspect | Why |
|---|---|
| A blob's majority counts a disk that was wiped during the put | The wipe and a whole gate must fit within one put, out of the sender's reach. The sender and the last to answer still have it, and repair gives it to all once an entry names it |
| A liar's floor has a reset make a refused write | It takes a liar and a deposed leader's copy in one loss. SECURITY.md says so |
| A replica that diverges answers direct callers for a moment | It can learn of that only from the others' signatures, and it has no proof to give meanwhile |
| One wrong clock stops two replicas | Neither can tell which is wrong, and to guess may close polls early |
| A liar holds up a gate or a transfer, or forces a loss | A liar can stop the ledger anyway, until it is barred |
| A member that has lost its key does not deal | A poll fails only if fewer than t members with keys are on, which is outside the promise |
| Two lost box keys at 3 of 4 hold up every handover | That is more than n − Q |
| A charter with 32 shards and long addresses may pass 64 KiB | The limit is now 128 KiB, and by arithmetic the longest is about 100 KB |
| An offline copy from before a loss exits on a `bar-era` of that loss | It says why, and starts without the bar |
| A refilled replica is slow to settle expired writes; a large total is fetched twice; a member's restart syncs each poll's file; a large quote holds a read lock for 19 ms | They cost time |
