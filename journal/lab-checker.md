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

## Which runs were chosen to try each promise

| Check | Command |
|---|---|
| replicas that return with empty and old disks, a leader cut off, all replicas killed | `bin/quorumglass-lab run workloads/disks.json` |
| combiners killed, paused and cut off while backups publish | `bin/quorumglass-lab run workloads/combiners.json` |
| the combiner is killed and three backups publish at one instant: one result, one payment | `bin/quorumglass-lab race` |
| the rules, under random entries | `go test ./internal/protocol/rules` |
| 50,000 ballots, with repeated, invalid and late ones, while members and a gateway fail | `bin/quorumglass-lab run workloads/full-poll.json` |
| five members of eleven send bad dealings, shares and results, and sign as boxes | `bin/quorumglass-lab dishonest-members` |
| a box signs for an illegal vote, keeps nothing, and offers a false total | `bin/quorumglass-lab dishonest-box` |
| a gateway offers false bundles, beats, keys, receipts and results | `bin/quorumglass-lab dishonest-gateway` |
| any real poll, by anyone | `quorumglass audit POLL` |
| the audit names a dropped, added or altered ballot, a wrong share, result or committee | `go test ./audit` |
| t-1 members' folders, the ledger's and all logs open no ballot; t members' do, until their epoch ends, even while another poll stays open on the same keys | `bin/quorumglass-lab secrecy` |
| five members of eleven cannot get one ballot decrypted, or anything before the close | `bin/quorumglass-lab dishonest-members` |
| one replica of three, or two of five with Q = 4, get no key, share, ballot or money by forging and lying | `bin/quorumglass-lab dishonest-replica` |
| t-1 members' keys and all public data give neither the key nor a ballot | `go test ./internal/crypto/bfv -run FewerThanThreshold` |
| one replica's word makes no member deal, decrypt or erase | `go test ./internal/node/operator -run OneLiar` |
| a member decrypts one total for a poll, even if the ledger is rolled back | `go test ./internal/node/operator -run RolledBackLedger` |
| it does so across restarts | `go test ./internal/node/operator -run OneTotal` |
| an operator on 40 or more committees is paused through their key windows | `bin/quorumglass-lab whale` |
| 300 polls start in one second and close in one second | `bin/quorumglass-lab rush` |
| exactly t members are live, others in each window; with t-1 the poll fails and is refunded | `bin/quorumglass-lab threshold` |
| every member is dead after the t-th share | `bin/quorumglass-lab orphan` |
| five members stall thousands of requests at the ledger, the boxes and the gateway | `bin/quorumglass-lab flood` |
| strangers and an operator use up all that they can, beside honest polls | `bin/quorumglass-lab siege` |
| polls fail on time through outages of the ledger, at 80 ms round trips | `bin/quorumglass-lab run workloads/deadlines-80.json` |
| a poll that is one member short | `bin/quorumglass-lab run workloads/combiners.json` |
| the ledger and a committee are out across a close; a gateway dies in a surge | `bin/quorumglass-lab run workloads/line.json` |
| a gateway is paused, cut off, killed and slowed just before a close | `bin/quorumglass-lab run workloads/gateway-at-close.json` |
| 300 polls close at once, with the nodes on six cores | `bin/quorumglass-lab run workloads/rush-tight.json` |
| a voter reaches the one sound gateway, whatever the others do | `go test ./internal/net/casting` |
| every member is wiped, and so is each box that signed for a ballot, in turn; the full audit passes | `bin/quorumglass-lab repair` |
| two boxes of three are wiped at once: the audit names the ballots that only they had | `bin/quorumglass-lab loss` |
| a whole committee is wiped, and its tally is still right | `bin/quorumglass-lab run workloads/disks.json` |
| folders that versions 2.0 and 2.1 left, with polls at every stage | `go test ./internal/lab/recordings` |
| a network of version 2 is killed under load, and upgraded | `ONLY=upgrade make blackbox OLD_BIN=/folder` |
| both kinds of reset, under load | `ONLY="runbook loss" make blackbox` |
