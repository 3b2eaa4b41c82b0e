# Editions

**The problem.** In version 1 a replica stamped its proposals with its edition, and one that met a later stamp exited. So the first upgraded replica of five stopped three others (a prototype's run).

**Now** an edition begins at a command with Q replicas' attestations. A replica stops only when it applies such a command, valid and next in order, for an edition that it lacks. It stores nothing of
that group of entries, so the later build takes up its data as it is.

**When to sign** was the real choice.

| | In a rolling upgrade of five with Q = 3 |
|---|---|
| each replica signs as soon as it is upgraded | at the third, the other two stop. The ledger runs with none to spare, and nobody chose that moment |
| each signs at once, and the leader waits for all | a lying leader has the signatures, and need not wait |
| keepers sign, as for settings | a ceremony for every release, and their word says nothing of which binary is running |
| replicas report unsigned, and sign once all have reported, or Q have for an hour | nobody stops. A dead or lying replica costs an hour, or nothing if it is barred |

We took the last.

**Operators and gateways** were not counted at first: operators are strangers, and waiting for a share of them lets a large one veto every upgrade. But then a keeper could not even
see whether they were ready, and an edition that asks something new of members could fail most polls. Now each says its edition in the call that it makes anyway, a heartbeat or a hold, and
nothing is logged. Replicas wait the same hour for all of them, and beyond it only for half the present stake. That much stake can stop most polls already, so its veto is no new power.
Two thirds would protect polls better, and give the veto to a third. A replica passes on heartbeats unsigned, so a liar can hasten or delay an edition; it is trusted not to stop the network.

**The trial** (25 polls complete of 25, no ballot lost, the slowest receipt 0.6 s, with a gateway and an operator upgraded last; one run on a crowded machine) builds the same source with an overlay that raises `LatestEdition`, so the product has no switch. That shows the mechanism, and not that any two real editions agree: there is only
one so far. The first real change must keep the old behaviour behind `s.edition`, and that includes refusing the fields that it adds.
