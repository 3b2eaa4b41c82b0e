# Fourth review: the early release, and the third round's fixes of the gateway and the operator

**Mended.** [Voters who were kept out until after the close](kept-out-until-after-the-close.md), [a line that a counted copy had given up](counted-copy-gives-a-line-up.md),
[pieces past their retention](pieces-outlive-their-retention.md), and [a proof that was charged twice](proof-charged-twice.md).

**Tests that had not been seen to fail.** In the piece store, `TestAPieceThatCannotBeMendedInPlaceIsAppended` fails without its fallback. Nothing failed when a failed append was left in the file; `TestAnAppendThatFailsIsTakenBack` now does.

**Attacked, by reading.**

- *The early release* (102591b4, 99f079a0). A release that gives up always counts somebody, so it always marks the poll. Fewer than k replicas cannot bring one about, nor can the first edition's.
  An organiser's stalled polls can make replicas press, but only for polls that lack anchors, and at gateways that hold batches back.
- *The probe's verdict* (9fc7062d). It is given once on every path, and before the next probe can start. A probe that is late always made its peer suspect, so no caller loses an answer that it had before.
- *Mending a key.* At every point of failure the file has its answers before its secret. A mending that failed is done again, even if the file then reads as sound.
- *The search past a bad sector,* the confirming of an overload, the asking for settings, and the sweep of answered ballots. Nothing was found.

**Seen by reading, and left.** Each takes an overload in which k replicas press, and the poll is marked as cut short.

- Copies that stand by make no batches, so a gateway that has only those reckons its pace as nil, and gives them up. If their first gateway has failed, they are lost, though it might have served them.
- A gateway reckons its pace from the close, so one that has restarted or stood still since then takes itself for slower than it is.
- A gateway also holds batches back, and so may give way, when only the ledger is short of processors.

**Weighed, and not built.**

- *[A member with no note](member-late-after-a-long-wait.md).* A synced note would not cover a poll that was drawn while the member was away, and a longer blind hurry only moves the limit.
- *[Shares that are put off](shares-put-off-without-an-overload.md).* A spare that asked sooner would pass its test and mend nothing, since the ledger keeps it waiting. In an overload nobody can tell a dead member from a slow one within 5 s.

**Not tried.** A rush, a real overload, and the replicas' side of the third round's fixes of the seal.
