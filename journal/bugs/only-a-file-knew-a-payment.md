# Only a file knew what had been paid for

**Found by** reading [an earlier fix](restored-folder-paid-for-an-election-again.md), and by a test of the console's restores.

**Showed.** From a restored folder, `transfer`, `poll create`, `roll create`, `poll extend` and an `election create` with a roll of its own all paid again under the same `--reference`. A console's restored draft of a roll made a second roll, unless the first had a poll. Go and JavaScript, given an older copy of a launch's record, made a second poll of each later contest.

**Cause.** The ledger knew a write only by its bytes, and a request's nonce for twenty minutes.

**Fix.** From edition 6 a nonce that begins with `once` has a name, and the ledger makes one write of each signer's name, for good. Any nonce names a roll, since the console's was already derived from its draft.
A second write is refused as `Duplicate`, with the leaf of the first. The client proves that leaf, rebuilds the first write from it, saves it, and goes on as if its file had never been lost.

A command's name comes from its key and its reference. The nonce's last four bytes come from what it asks, so another amount or title under a used reference is refused, as it is with the file. A contest's name comes from its election, its place, and any poll of it that got no key.

| Option | Verdict |
|---|---|
| Look through the account's polls first | Nothing lists transfers or rolls, and a gateway can leave a poll out |
| An index of nonces, and a new call to read it | "There is none" would be a gateway's word, and a write may still be on its way |
| Answer the second write with the first's outcome | A client of 4.0 would call every gateway a liar |
| A new field for the name | The audits of 4.0 rebuild each write to check its signature, and would call it forged |
| Remember every nonce | A program that reuses one would stop working, and every transfer would take room |
| **A rule, for nonces that ask for it** | **Chosen.** It needs no read before paying, and trusts no gateway |

**Cost.** 41 bytes in each replica's store for each named payment, for good, and one read of the store. The log shows that a payment had a name, but not the name.

**Left.** What was paid before edition 6 is still known only from its file, or for a roll from its polls. A gateway of 4.0 drops the leaf, so through it a rerun pays nothing but cannot finish. A rerun whose quote or file of passes is refused stops there, unpaid.

**Test.** `TestANamePaysOnceForGood`, `TestAReferencePaysOnceFromARestoredFolder`, `TestARestoredDraftFindsItsRollThoughThatHasNoPoll`, `TestAnOlderCopyOfALaunchsFilePaysForNothingTwice`, `TestTheModuleRunsAnElection`
