# What a check establishes

**The problem.** The ledger adds up sums that t members have signed, and never sees a ballot. So t members can sign for a
ballot that does not exist, with any sum. Version 1 then printed "Verified" under the false result, and its audit, unable to
fetch the ballot, said "found no fault" and "try again". Every step was true and the whole misled. `falsesum.txtar` plays it on
real processes: 1-2 becomes 4-0.

**The verdict stays `unavailable`, and exit code 4.** Calling it `faulty` was considered. But a committee that is merely down
looks the same, and a lying gateway can make any ballot unavailable; `faulty` is kept for what an archive proves to anyone. What
changed is the claim: the result is "not established", and the signers of those batches are named, as the ones who owe the ballots.
`established` is a field of its own because `ok` is also the verdict of a quick audit, and of a poll that failed by the rules.

**Naming the signers in a check that reads no batch.**

| Option | |
|---|---|
| The record's running count of signatures | free, but a gateway's word: the one party that a conspirator would bring along |
| The whole committee | proven, but names members that refused to sign |
| The members that were paid | proven, but mixes in dealers, and a small fee rounds a signer to nothing |
| Every batch's leaf | exact, but the quick check would grow with the poll |
| **The counts, copied into the `Final` leaf** | proven by the proof that the check has already, at a byte or two a member |

The full audit recounts them, so a ledger that hides a signer breaks a rule.

**`LedgerUnavailable`** was missing from the audit's table of deadlines, so it was due at time zero: a ledger could void any poll, at any
moment, and pass. The log shows which window the poll was in, so the audit now demands that this window had run out, that nobody is
blamed, and that the poll had enough ballots. It cannot show that the ledger was down: an outage leaves no leaf, and a ledger that
ignores shares until the deadline leaves the same log. The report lists that, and the like for each other failure, as the ledger's word.

**A receipt** is checked against its own checkpoint, so it says nothing of the history that was tallied. The audit looks for the voter
number and digest among the batches that it added up. Asking for a consistency proof between the two checkpoints would need a gateway, and
so fail on an archive. A receipt that does not verify is an error and not a finding, or anybody could make a sound poll look faulty.

## Naming a fork's signers from an archive

Two checkpoints of different sizes can be joined only by a proof, which an archive has no gateway to ask for. We thought of comparing the subtrees that a receipt's path and the archive's paths
have in common, but they need have none. What the leaves say is enough: no honest log has two batches of one number in a poll, or a batch beyond the count in its final leaf. So whoever signed
both checkpoints is named. A batch that is only missing names nobody, for the archive's maker could have dropped it. A fork that leaves the receipt's ballot counted still needs a gateway.
The second verifier finds the same fault, and names no signers. `fork.txtar` makes a real fork, by restoring a whole network from a copy.
