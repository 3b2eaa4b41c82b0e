# Second review of the gateway's, the operator's and the units' fixes, by somebody who did not write them

**The lobby.** Read, and run through a ledger outage of 33 s with twelve polls, voters who keep coming back, and members who store only so many copies
(`TestChurnInAnOutageLosesNobodyInLineAndNobodyUncounted`). Everybody in line got a receipt, and each release counted exactly the voters who were lost.
Found: [a voter who was refused and then turned out was not looked up](turned-out-voter-not-looked-up.md). A ballot with a ticket can be turned out, where before it was refused; the gateway that gave the ticket holds the poll for it.

**The relay's checks.** Found: [a false total and an old record still got through](false-total-relayed.md). Left as they are, since neither gives a wrong answer: a replica can [keep a gateway's note back](note-kept-back.md), and the
count of voters left in line then shows as not known; and, by reading, with more than N - Q replicas paused an answer that may not be whole waits 15 s. A caller that names no stage can still be shown [an old record](old-record-with-no-stage.md).

**The operator.** Mended, from the outside check: [members were slow after a power cut](members-slow-after-a-power-cut.md), [a liar put repairs off](liar-puts-a-repair-off.md),
and [a misread destroyed pieces](misread-destroys-a-piece.md). An identity key has [no checksum](identity-has-no-checksum.md), so a misread can give one process another identity. By reading, it then erases nothing.

**Changed tests.**
- `fill`, and `TestEveryPollHasAPlace...`: as strict. They leave the lobby out, and still allow no answer to a ballot in line.
- `TestBugPollsThatStandStillShortenAFragilePollsLine` is weaker alone, since it counts the lobby, whose places are not promised. `TestPollsThatStandStillCostAnotherPollNoVoter` asks more than it did: a receipt for each of 2,000.
- `TestNoPieceIsDropped...`, `TestBugAKeyFoundAtTheStart...` and `TestAnOperatorWithAFullDisk...`: stricter. Two have lost a skip, and the third checks the metric too.
- The four in `relay_test.go`: as strict. Their stand-ins now also give the stage that they prove, or the test of the roll would have passed without reaching the roll.
- `TestRunbook` checks the same outcomes, and one more, but is looser in time: its load waits for a network that falls behind, and a node has five minutes to be ready where it had one.

**Skips that fail in CI.** Each rests on the machine, and not on chance or load: a tool, two cores, `/proc`, socket filters, or `cachestat` and a temporary folder on a real disk. One rested on the caller's umask, which `.ci/run` now sets.

**Not tried.** The scouts and the units were only read. No gateway was overloaded on real processes. `.ci/run` was not run on a machine that lacks its tools.
