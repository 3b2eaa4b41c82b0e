# A replica that lies, from the lab

The attacks on version 1 were tests inside the ledger's package, with hooks patched into raft. The product must have no such hooks.

| Option | |
|---|---|
| Build a rogue from the replica's packages, in the lab's process | it needs the node's private parts, and breaks at each change to them |
| Write a raft of the lab's own | it must also cosign, attest, draw and seal, or the network stops before any attack |
| **A stock process behind a mask that holds its key** | chosen. It is honest for free, and knows only the wire |

The mask takes the lead by telling its own process that the leader has handed over. A command goes in as a proposal from a process that does not exist.
Members are cut off from the honest replicas by the lab's proxy: the liar could get there by lies, and the defence must not depend on its failing to.

## A check that cannot fail

An attack that is badly made is refused too. So a refusal counts only when every honest replica has logged the expected reason at one index, or every member has logged its own;
and the same forgeries, given the missing signatures with the lab's keys, must get through.

The members' defences were built a few minutes after the trial, which gave a real control. Five members, at the toy profile, against a ledger that already cosigned and checked every command:

| Attack | Before members wanted proof | After |
|---|---|---|
| an invented poll, with a chosen total | 5 gave a share | 0 |
| a true poll said to have closed | 5 gave a share | 0 |
| a slice of the liar's making | 5 opened it | 0 |
| "you have left" | 5 erased their keys, and stopped | 0 |

The trial stops at the leak, which is a share or an anchor made from a chosen input. The arithmetic that turns those into a key was shown on version 1, and is not repeated.

That first run also showed one attack to be hollow. "Another poll's slice" passed with no defence, because the liar gave member 3 the other poll's member 3's slice, which
is for another operator's key. It now gives each operator its own.

## What got through

**A false refusal of a transfer.** The liar commits it, and answers `InsufficientFunds`. With one gateway, which takes the replicas in turn, 4 of 7 transfers were
made and reported as refused; whoever then tries again pays twice. The design's "a no needs proof" had been applied only to ballots. A refusal is in no leaf, and logging
refusals would let anybody fill the log. So a gateway now offers a refused write to every replica, and passes on what k of them say. One is honest, and has either made the
write or refused it for good. It does the same for an acceptance that the client cannot prove. After that, none was misreported in any cast.

**Dropped batches** and **a fork at 2 of 3** get through by design. The trial holds them to their public signs: the mark on the result, and the audit's naming of the signer.

## Not tried

Liars who collude with t - 1 members, a liar at the recovery gate or during a reset, false news of heartbeats, and lies under load. The replica's own simulation has liars for the gate.
