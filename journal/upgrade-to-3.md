# The upgrade from version 2

## The problem

Version 3 has [another path for ballots](edition-3.md), and should not have to keep the old one. But a network of version 2 has polls that are open for months, whose voters hold passes and receipts.
They must finish with the right counts, though operators are strangers who upgrade days apart. [The runbook](../docs/upgrading.md#from-version-2) has the steps.

## Options

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Roll, or stop? | Stop everything | Both paths in one build | The old path could then never be deleted |
| What marks it? | The command `Edition`, with Q attestations | An era | An old replica passes over a command that it does not know, and carries on |
| A poll with no key | Finishes in version 2, with its deadlines at its close | Failing it, or making the key afresh | The old dealer is 89 lines. A new key discards stored dealings, and gives both verifiers a third kind of poll |
| Operators' keys | The first third of an old key is a new key | Drawing only those who have rotated | The quickest would capture every committee |
| The fee | In thirds if the poll has a batch, and otherwise in halves | Always one or the other | Thirds refund a complete poll with no batch. Halves leave old signers unpaid |
| Whom does edition 3 wait for? | Q replicas | Every replica, for up to an hour, as other editions do | The network serves nobody meanwhile |
| What does a replica do until then? | It is *quiet*: it serves no client, and as leader stamps only that command | Refusing only writes | Whoever gets an answer is in edition 3, so no other node or client need ask which edition it is |
| When does version 2 lose the folder? | Just before that command, or any snapshot, is stored | At the first start | A keeper who was too early can go back |

A quiet leader checks the command's attestations before it stamps it. A refused command still moves time on, so one lying follower could otherwise fail every poll that lacks a key.

The price is a flag day. A carried poll fails unless t members have upgraded by its deadline: by arithmetic, at 6 of 11, 1.2% fail if a fifth are late, and 7.8% if 30% are.
Clients have one too: version 2.1's `vote` takes a carried poll's record for a false answer.

## Wrong guesses

- The first design migrated polls after the replicas had started. In a prototype, a stop of three minutes failed a poll at the first tick, before any migration. Hence the quiet leader, and an entry that applies before deadlines fire.
- It deleted the plain share's prover. Anchors are refused after the seal, so a sealed poll with fewer than t anchors would have failed.
- It deleted edition 1's rules, whose entries are still in logs.
- Nodes and clients first took the edition from the genesis, which an upgrade does not change. Now only a poll's own version decides anything, the form of its passes included.
- We forgot voters who come to a poll that was sealed before the upgrade. They were told `Gone`, and not `TooLate`, until the Go client's new path could read an old seal.

## What was run

`go test ./internal/lab/recordings` upgrades folders of 2.0 and 2.1, in both editions, with a poll at each stage. `TestTheUpgradeSurvivesACrashAtEachWrite` restarts four replicas
from some 150 different states: killed before each write to their data folders, and without power before each sync.

It was also done with real processes and the standard profile: version 2.1's `devnet` of four replicas and five operators, killed after 200 receipts, with 16 voters under way. Version 3's was ready in 2.3 s.
Saved ballots, old passes, the JavaScript module, the register and the console all went on. The poll counted its 393 ballots rightly, and passed `audit`. Version 2.1 opened a folder on which version 3 had run alone, and refused it after the upgrade.
