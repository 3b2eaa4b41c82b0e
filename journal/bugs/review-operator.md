# Review of the operator's fixes

I read the changes to the operator, its keyring, piece store and seat, the streams' budget, the keepers' list and the governor, and attacked them with lying replicas, hoarding gateways and churn.

**Found and mended,** each with a test that failed first, but for the last:
[hoarders of the budget](own-gateways-hoard-the-budget.md), [an answer that was not on the disk](answer-found-and-not-written.md), [a hidden poll](hidden-poll-keeps-an-epoch-key.md),
[an endless list](endless-list-of-batches.md), [a rising stake](rising-stake-stops-hand-overs.md), [a keeper that edition 1 forgot](keeper-forgotten-by-edition-1.md),
[a flood before an erasure](batches-put-an-erasure-off.md), [a clock that is set right](secret-kept-after-the-clock-is-set.md), [rejoining at boot](leaver-rejoins-at-boot.md),
[needless calls at a start](newcomers-call-every-replica.md), and [shares put off with no overload](shares-put-off-without-an-overload.md), of which a part is open.

**Sound, by reading.** No key that an open poll needs is erased, also one that has come back. The piece store's cut after a failed sync takes nothing that was confirmed. The governor only rests later.
A key that comes back does not know what its poll's own secret answered meanwhile. To get a second total from it takes a rollback, the removal of `log-head` and the loss of that secret too.

**Changed tests.**
- `TestRolledBackLedgerGetsNoSecondDecryption` failed, because a gateway now exits at a rollback. It now starts the gateway again. Its checks are the same.
- `TestAKeyThatComesBackIsUsed` is right to let the key go once the poll's own secret is kept, or that key would open other polls for months. But it passed with the fix taken out,
  since the key could come back before the log had freed it. It now waits for that, and failed three times of three without the fix. It also checks that both secrets go in the end.
- seat/testdata/losses.txt is right to say "yes". It did not show the share, and now does.
- `TestBugOneReplicaChoosesEveryHeir` and `TestOneReplicaKeepsEpochKeysOnTheDisk` are as strict without their controls. Each fails with its fix taken out.
- The operator's four heavy tests check what they did before, and passed once with `HEAVY=1`. The other first tests differ only in their helpers' names, or are stricter.

**Not tried.** A start of 2,000 operators, `rush-4` with the narrower rule for shares, a real failing disk, systemd itself ([its units were checked](units-and-signals.md)), and a mix with the binaries of version 2.
