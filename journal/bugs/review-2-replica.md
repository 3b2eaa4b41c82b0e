# Second review: the gate, the floor, the reset, the rules and signed settings

**Found and mended,** each with a test that failed first: [a reset from a deposed leader's copy made a refused write](reset-from-a-deposed-leader.md);
[one failed list of blobs kept a replica at the gate](unlisted-peers-pile-up.md); [a long replay was taken for a hung disk](long-replay-taken-for-a-hung-disk.md); [a hung log held writes for 5 s](hung-log-holds-writes.md).
`TestALiarThatPassesOnAnothersRefusalDisplacesNobodys` is new, and fails without the check that it covers. **Open:** [a checkpoint of a lost log](checkpoint-of-a-lost-log.md).

**Attacked, and held.**
- The grounds of refusals. In 56 rounds on three replicas, with a savepoint every 1.5 s, one signed refusals and came back with its own, an old or an empty disk. None went astray. A real log of 4,270 entries gave the same digest in four groupings.
- The replica's simulations from seed 31,000,000, and 1,200 seeds of `lab/sim` from 8,100,001.
- By reading alone: `lacksSigned`; the waits of a reset; `Kept`; signed settings; the rule of a request's nonce across groupings and restarts; `numbers_used`; an outage from the seal on. The last three are confined to the second edition.

**Two of 600 harsh seeds fail, through the checker.** In 8,200,102 the ledger is out from the start, so no poll begins. In 8,200,146 members that were paused are rightly blamed: the checker takes
a replica whose keys folder hangs for one that cannot answer the gate, and so sees no quorum. Both are left as they are.

**Changed tests.**
- As strict: `loseARefusal`, the outvoted replica's, the gateway's stand-ins, and the operators' reset, which stops them where it killed them and checks the same. The simulated machine now draws more.
- The two tests of a long outage wait six minutes, where they waited 20 or 45 s. Their bugs never ended, so they still show them. They no longer notice a slow start.
- `TestRunbook` waits five minutes for a node, where it waited one, and offers less load on a machine that is behind. Its checks of outcomes are the same, but it would not now notice a slow replay.
- `TestASwampedLedgerExcusesADeadCommittee` moved to real replicas, and was not judged here.

**Flakiness.** Thirteen of the new tests passed nine times each, three runs at once on three busy cores, in 25 s at most. Ten of them passed once with `-race -short`. `TestRunbook` passed twice, in 160 and 209 s.

**Not tried.** The grounds on data of version 2.0, or through a real power cut. A real liar in a reset.
