# A checker that sees only a history

**The problem.** A test that asks the system whether it is well passes whenever the system is wrong in a consistent
way. The checker had to be able to disagree with the ledger, and to be run again on an old failure.

**What was chosen.** The lab writes what clients sent and got, and what it did to nodes, as lines of JSON.
`internal/lab/check` reads that and imports nothing of the product: it has its own encoding of votes, its own idea of
who was live, and its own books. Its author wrote none of the product. Its tests build a small consistent world, change
one thing, and demand one particular complaint; a second list of awkward but right histories must get none.

Porcupine, which the ledger's own tests use, does not fit here. The promises are about sets and deadlines, not about an
order of operations, and a million ballots would not finish.

## Readings that had to be chosen

| Question | Chosen | Why not the other |
|---|---|---|
| Is a slow node live? | yes | it has half a second of CPU in a 5 s window, and a dealing takes under 0.1 s |
| Is "live for 5 s" in one piece? | no, in total | the total owes more completions |
| When has the ledger a quorum? | a live majority, less replicas that the recovery gate must still hold back | a plain majority would blame three replicas for the one stop that they are designed to make |
| Does `until` include its own time? | yes | in `rush` that kills 20 operators at the very instant of the close |
| Is a failure timed by the ledger's stamp? | by the stamp and by when a stream showed it | a ledger that woke late could stamp the deadline |
| One requester, or one for each poll? | one for each | with one, a fee refunded twice and another never refunded cancel out |
| Is an equal tally enough? | no, the ledger's list of ballots is compared too | a lost blank ballot changes no counter |
| What does a crash of a node count as? | a violation | the others would get by without it, and the run would pass |

## Wrong at first

- "Unavailable" from an audit was excused whenever four members were wiped *or out of reach* together. Three wipes and
  a one-second pause would then have excused lost ballots. A pause now only delays the 30 s that a repair is allowed.
  The four saved histories with such a verdict still pass.
- A combiner fault counted as landed if it came before the poll's end. It now also needs someone else to have published.

## How much the excuses hide

A ballot is excused if its committee or the ledger was away for 5 s between its sending and the close, however much good
time there was besides. To see what that hides, twelve saved histories were judged again with a far harder rule: any
ballot with 2 s of good time must be acknowledged. Only six ballots broke it, all in a run whose only gateway was down.

## What it cannot see

Secrecy, beyond the times and numbers of dealings and shares. Also, SIGKILL loses no write that the kernel holds, so these
runs say nothing of fsync; the replica's simulation and its power-loss test do.
