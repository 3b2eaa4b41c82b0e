# The last schedules of version 3

**The problem.** The nodes had changed since the last large sweep. So 200,000 new schedules were played on cores, at d188c7cc. No checker, seed or limit was changed for what they showed.

| `quorumglass-lab simulate --count 100000` | Failed | Polls | Receipts | Owed ballots lost |
|---|--:|--:|--:|--:|
| `--seed 41000001` | 8 | 125,004 | 1,256,513 | 0 |
| `--harsh --seed 42000001` | 60 | 124,794 | 1,130,781 | 15 |

None gave a wrong sum or a fork, dropped a ballot with a receipt, or moved money wrongly.

## The causes

A model sorted them, from the faults, milestones and answers in their traces. Only the two that lost voters were followed into the code and proved by a fix.

| What failed | Plain | Harsh | Such as | What is wrong | Now |
|---|--:|--:|---|---|---|
| One voter was lost, with no warning | | 1 | 42027218 | the product | [mended](bugs/latecomer-by-an-old-close.md) |
| 14 were lost, with one | | 1 | 42059332 | the product | [mended](bugs/outage-uses-up-the-wait-for-gateways.md); it now belongs to the next row |
| A sound gateway is called absent | | 7 | 42010089 | the product, on the safe side | [a new known issue](bugs/sound-gateway-is-called-absent.md) |
| `TooFewBallots` comes late, while one replica lies and another has a fault | 4 | 31 | 42077639 | the checker asks more than is promised, but the delay is real | [known](bugs/liar-and-absent-replica-delay-a-failure.md); its row said three replicas and 2.3 s, and was widened |
| A seal is cut short, with a lying replica and no other fault of the ledger. Voters were slow to be refused as `OverWeight`, and G was 4 s | | 1 | 42073819 | the same | left; no owed ballot was lost |
| `RandomnessTimeout`, 3 s after the request. The leader lags, or in the plain one is paused while the rest are starved | 1 | 8 | 42014980 | the product, below the default least window | [known](bugs/election-after-a-late-draw.md); its row was widened, and has a new test |
| `KeyGenTimeout` names live members, in a window under 3 s. A replica hangs or is paused; in 42075039 an outage left 0.6 s | | 5 | 42081118 | the product, likewise | [known](bugs/lag-blames-a-short-window.md), but for 42075039, whose network has no least window |
| `LedgerUnavailable`, when a lone replica's gateway and members are all dead | | 1 | 42009713 | the product | [known](bugs/lone-replica-outlives-everybody.md), with no safe fix |
| A request is `Stale` | 3 | 1 | 41079200 | the simulated organiser | mended in 6ba02d69 |
| A request is refused, since an election used the one second that it had to spare | | 2 | 42083064 | the schedule | left |
| Members are blamed "with no quorum". But the total was logged with 3.5 s left, and two of three were cut off | | 1 | 42048772 | the checker | left |
| A failure is "late". Every gateway was cut off before a lone replica's disk came back, and the checker takes them to have cleared the poll | | 1 | 42029993 | the checker | left |

**After the mends,** none of 3,000 more plain schedules failed (from 44000001), and 3 of 4,000 harsh ones (from 43000001): two late beside a liar, and a refused request.
All three fail without the mends too. No owed ballot was lost. The 200,000 were not played again.
