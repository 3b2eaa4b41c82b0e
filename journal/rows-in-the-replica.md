# Rows in the replica, and following the log

Edition 3 gives the replica a row for every ballot, beats that make no leaf, and totals from boxes. Gateways and boxes must read all of its log.
Only the chosen design was built, so the options that lost have reasons, and no figures.

## Storing rows

| Question | Chosen | Not chosen |
|---|---|---|
| Where rows live | In the history, beside their leaf. A snapshot sends them after it, and the receiver checks them against its root | In the state, where every savepoint would hash every ballot ever cast |
| A poll's turnout | A key of its own for as long as a boxed poll is open | Apart only when nothing else has changed. That depends on how a replica grouped its entries, so two replicas' keys would differ |
| The turns at a restart | Read from the index of receipts, which also has each cell | Stored pages, which each ballot would rewrite |
| Turns after the seal | A tree made from that index when first asked for, and cached | Storing the tree, for proofs that few polls are ever asked for |

`go test ./internal/node/ledger/state -run NONE -bench ApplyRows -benchtime 2000x -cpu 1` applies bundles over 64 polls, with Q = 4, to a database in memory. On one core of a shared AMD EPYC:

| Rows in a bundle | 1 | 16 | 256 |
|---|--:|--:|--:|
| µs a row | 137 | 23 | 7.0 |
| Two more runs, beside a compiler on the same cores | 157, 110 | 44, 41 | 14.3, 12.7 |

The aim was 15 µs a row. A row itself costs half of that. A bundle costs about 130 µs whatever is in it, and has five signatures to check, so small bundles miss the aim.

The data folder's format is still 2. Version 2.1 reads the edition in the counters before it uses any poll, and stops. Editions 1 and 2 write none of the new keys.

## Beats

A command brings a tick with it, and puts off the leader's next idle one. So a replica proposes its gathered beats every 240 ms, just inside the 250 ms between those. Holding beats in the leader's queue
would be exact, and would have needed a third kind of proposal in the consensus core.

A replica can say that it leads, take beats and drop them. So one beat a second goes to another ([at first](ballot-path-review.md), only those with no news did). That costs a round a second for each gateway.
On simulated time, three replicas with one gateway logged 88 entries in 10 s, its 40 beats included. An idle ledger logs 40 ticks.

Beats share a command, and a command that is too dense to decode is refused whole. One gateway could so have spoilt the others' beats, with a long list of empty counts. A replica refuses those.

## Totals

The first plan was for `SubmitTotal` to wait until Q boxes had come. In a rush each waiting call holds a total in memory, and boxes whose calls were for different polls would wait for each other.
So a replica keeps only each box's signature, and answers at once. The call that completes Q brings the total that is logged.

## Following

- **Paths.** A run of leaves has only its first and last path. Those give the whole tree above it, and so every leaf's receipt, and the log's root before and after. No proof of consistency is sent.
- **Lag.** A replica that sends keepalives and no leaves looks like an idle network. Each second the follower asks another for its status, and for a checkpoint if that claims more. The status alone would let a liar draw followers to itself.
- **Records.** A proof of a poll's milestones does not show that its last move is the latest. A gateway that missed one would clear the poll too early, and no warning would follow. So a record that the follower did not read from its request on takes the word of Q replicas.
