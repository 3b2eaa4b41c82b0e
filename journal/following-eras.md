# Following eras

**Problem.** Every follower built its clients and its checks once, from the genesis. After a reset with loss a gateway exited, a box stayed stopped, and an operator needed a file removed by hand.
Clients learned of a reset from one unproved flag, so a liar could have [a lost ballot shown as counted](bugs/lost-ballot-shown-as-counted.md).

The options below were weighed by reading the code. Only the chosen ones were built, and no speed was measured.

| Question | Options | Choice |
|---|---|---|
| How a node changes its replicas | Make the ledger client's roster mutable; or build a client for each era | A client for each era. Calls are pinned to replicas by number, and quorums are counted over a fixed pool, so a roster that changed under a call would count two eras' answers together |
| How much starts again | The process; everything inside it; or only what names a keeper | An operator and a box start again inside the process, since both already survive a restart. A gateway's awaited voters do not, so at a handover it swaps only its clients |
| Where the records are published | A file beside the genesis; or a field in it that the id leaves out | The field. A genesis travels as one text, through `GetGenesis`, the console's database and both libraries, and a second file would have needed a path through each |
| Which of an operator's secrets a loss erases | By the time at which each was made; or by a stamp | A key is stamped with the last loss, in spare bytes of its file, so no clock matters. An opening needs none: polls after a loss are numbered from its time |
| What a box spares after a loss | Everything, by not tidying for a retention; or the polls from before | Those from before. Not tidying would also keep a month of new ciphertexts |
| How the page learns of a reset | The settings' challenge; or two gateways' records | Two gateways. The challenge needs a ledger that is up, and costs Q signatures for each kept receipt that is shown |

**What was nearly missed.**

- With its index rebuilt, a box takes a lost poll's ballots for ones that a gateway stored and the ledger never took. They would have filled that gateway's quota for a month. Spared ballots are now charged to nobody.
- To the check that the log has only grown, a checkpoint of an unknown era looked like a replica that had lost it. An operator could have stopped before it had fetched the record. Such an answer now counts as none.
- The log's audit did not compare a key's `loss_ms` with what its operator had signed, so a ledger could have relabelled an old key.

**Wrong guess.** That a node's metrics could be swapped by wrapping `MustRegister`. Prometheus's own wrappers call `Register`, and the first reset made the gateway panic.
