# The thirteenth outside check, and a review of the work on 20,000 polls

It was made by somebody who wrote none of that work. **No tally was wrong, and nothing that was confirmed was lost.** It found three bugs, which are mended.
Everything shared three cores, on a machine whose load was 75 to 190. So it says little about time.

## Mended

**A result could not be read with Q − 1 boxes gone,** for one poll in each of four runs of four. Its full audit passed.
A reader asks for all of a result's proofs in one call, and an ended poll's box gave only those that it had signed for. If the shares had been taken in batches that different boxes signed, no box that was left could answer.
A box that owes some of them now fetches the rest, as it did for dealings. Having the gateway ask again for each would have waited for a box that hangs. `TestABoxThatOwesSomeOfAnEndedPollsPiecesGivesTheRestWithThem`.

**One replica could fail the polls of those who watch it, and have them named.** In a rush an operator [looked beyond its watch once in 4 s](the-cost-of-a-close.md), and a rush is that replica's word.
With twelve polls and a watch that showed no total, at least five failed. Now each look that finds a total gives two waiting seats their turns, so only looks that find nothing are rationed.
Ending the ration at the first find would bring back the storm whenever an honest watch lags. The cost in a true rush was not measured: it is at most two more fetches for each that finds a total. `TestAWatchCannotHideTotalsBehindAFalseRush`.

**A box could check a share against another poll's bytes.** Once the scratch file of slices has wrapped, at 2 GiB, only a CRC told a slice from what was written over it, and dealers have a say in that.
The test forges the bytes directly; nobody made a dealing that does. The checksum now has a secret seed. For 42 KB it takes 4.0 µs, the CRC 1.7 and SHA-256 25. `TestASpillIsNotFooledByBytesThatAreChosenToPassForOthers`.

## Runs

The seed was 31, or as `run.sh` fixes it.

| Run | Before the mends | After |
|---|---|---|
| `carriers` | P2: the unreadable result | passed |
| `carriers-inside` | the same | passed |
| `boxes` | the same | passed |
| `hung-leader` | the same | passed |
| `boxdisks`, `crash` | | passed |
| `gateway` | | **P10:** two ballots, sent 23 and 24 ms before a close, whose tickets a gateway gave after a pause of 3 s. That is [known](bugs/slow-ticket.md#still-there-in-version-31), and both results warn |
| The upgrade from 3.1, `--order reverse --shards 1` | | passed |
| The same, `--stragglers --shards 1` | | **Failed** beside a build on the same cores: the lab sent 1,354 of 4,810 ballots late, and its polls had ended before the last blow. All 72 were complete. Played once more, unchanged and with no build beside it, it passed |

The other runs of `run.sh` and the other three courses were not played. The outside check's gateways speak plain HTTP, so it never meets the lobby.

## Suspects that did not hold

| Suspect | How it was tried |
|---|---|
| A restart in the pause between looks at closed polls parts replicas, or edition 4 pauses | `TestAReplicaThatRestartsInAPauseSealsWithTheOthers`. By reading, no deadline changes while its poll is on the agenda |
| Columns hash differently on some path | 1 to 420 rows, 1 to 47 columns and four sizes of salt gave the standard library's hashes: with AVX-512, without it, without SHA too, with nothing, and as `purego`. By reading, the new buffers are wiped |
| A bad total spoils its batch | `TestBadTotalsSpoilNoOtherInTheirCall`. The call had no test at a real replica |
| A leader that hangs, or is of 3.1, keeps a total back | Existing tests. One that takes totals and drops them delays each by 4 s, if another is on offer, where it was 1 s |
| Boxes that say that they hold a piece lose it | Existing tests, in which all boxes lie. They can take half of the time that is left |
| `proved_leaves` makes an operator act on an unproved total | Reading only. A seat acts only on leaves that it has checked |
| Silent connections keep voters in the lobby | `TestSilentConnectionsKeepNobodyInALobby`. By reading, its wait holds the seal and counts toward the warning |
| Raw socket calls lose bytes or errors; a late draw's blame changes before edition 5 | Reading only |
| Two syncs side by side let a member answer two totals; a spare's late news takes a seat back; totals stay with a former leader | Reading only |

## The checker

`NetworkFull` was excused by any instant at which a shard's boxes were in doubt. Now each shard must have lacked Q boxes for half of a probe's 3 s, or while one of its polls awaited the seal, and a flaky link is no lack.
Two planted lies, which the old checker missed, hold it to that. A starved box still counts as out, unless the run is `-strict`. No run above had such a refusal, so the new rule has met no true one.
