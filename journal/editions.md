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

We took the last. Operators are not counted: there are thousands, they are strangers, and waiting for a share of them would let a large one veto every upgrade.

**The trial** (25 polls complete of 25, no ballot lost, the slowest receipt 0.5 s; one run on a crowded machine) builds the same source with an overlay that raises `LatestEdition`, so the product has no switch. That shows the mechanism, and not that any two real editions agree: there is only
one so far. The first real change must keep the old behaviour behind `s.edition`, and that includes refusing the fields that it adds.
