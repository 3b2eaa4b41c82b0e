# A second reading of what the reviewers themselves changed

**Tests that were less strict, and are mended.** Nobody else has checked these two changes.
- `TestRealPolls` began again after any step that failed once the close had passed, so a key or a casting that hung now and then went unseen. Now every failed step fails it.
  It takes a longer window only if the ballots are not made 10 s before the close. So it still bears a slower prover than it first did.
- `TestTheModulePaysOnNobodysWord` took any error at all for a false quote with no second gateway. It now wants the caller's own timeout. With no signal that call waits for another gateway, and does not say `Unavailable`.

**As strict.** `TestAFullLineEvictsNobody…` wants one more look-up. `TestRolledBackLedgerGetsNoSecondDecryption`, `TestAReplicaFetchesOnlyTheHistoryThatItLacks` and `TestOneSoundCopyBringsANetworkBack` change only their staging.
`TestDesk/a_restored_desk…` and `…GivesAnAddedVoterAnothersLink` check the same on another desk. `…WithNoRollGivesAPassTwice` now demands the refusal, though a wrong `--first` still repeats a pass.
`TestWhatClientsActOn…` checks more, but must now ask for an agreed roll. The Go client's `Roll` does; any other read of an open poll has one replica's word for it.

**The changes, by reading alone.**
- *The floor before a refusal.* The order is right. But [its entry could fall after a restart](floor-entry-falls.md), which is mended.
- *Hung blobs.* Safe, since silence counts as being down. It looks only at a write that hangs: a replica that cannot list its blobs, and is writing none, still answers the poll. [Mended since.](peer-that-lists-no-blobs.md)
- *An outvoted replica.* Sound, also with a torn file. A crash between hearing the proof and writing the file still forgets it until the next savepoint. [Mended since.](crash-forgets-a-draft.md)
- *The roll's check in the nonce.* Sound. Every way of filling in the first roll passes it, and a wrong roll gets by once in 2^32. Rows with no name or address cannot be told apart.
- *A swamped ledger.* The command needs k distinct replicas, and a replay books nothing more. It changes who is blamed, and no deadline or refund.
  A liar with the earliest start is always among the k, and can take up to 3 s off a spell's end. A lying leader can leave the command out.

**"Or swamped" in promise 4 was a weaker promise, and has since been taken out.** Completion and deadlines are as before. But `LedgerUnavailable` was wrong unless a replica was under a fault, and now load excuses it.
Swamped means 25 ms of lag with 200 waiting or watching, and does not show that any member's work was kept out. So on a busy ledger, or one that strangers flood, a dead committee is not named and gets no miss.
The checker still holds the old promise. The sentence is true of the code, and was left. A cure would attest only time in which members' work waited. [A test shows it](swamped-ledger-excuses-a-committee.md).

**Not done.** No attack on processes, no simulation, no check that the mended tests fail on a broken product, and no reading of withdrawn floors, which [came later](withdrawal-taken-back.md).
