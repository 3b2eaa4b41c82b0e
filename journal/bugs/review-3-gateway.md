# A third review of the gateway, its holds and the seal

**Read.** All the product code of `node/gateway` with `line` and `members`, `ledger/holds` and its driver, `protocol/seal` and the rules' sealing; the voter's policy and the Go client's casting; sealing.md, casting.md and the gateway's limits.

**Tried.** 6,749 simulated schedules with one fault within 3 s of a close: seven harms, on a gateway or a replica, with one to three gateways, round trips of up to 400 ms, wrong clocks, voters who leave, and often a committee that was out.
They looked for a ticket with no receipt, a loss with no warning, and a warning with no gateway at fault. With two gateways or more, one ballot was lost, to [a slow ticket](slow-ticket.md).
Some runs with one gateway ended before a voter who had left came back, and one was sealed late for such a voter. 9,200 harsh seeds passed.
On real processes: a gateway's link to the ledger slowed at the close and at its start, all gateways paused or killed across a close, and surges on three cores.

**Found and mended.**

- [A gateway whose link had slowed fell silent](slowed-gateway-falls-silent.md), and was sealed over with its line.
- [A poll's only gateway was given up after 2.8 s](only-gateway-given-up-too-soon.md), with voters who had been told "in line".
- [A pause across the close left no warning](paused-gateway-leaves-no-warning.md).
- [A gateway that was heard again could still be sealed over](returned-gateway-sealed-over.md).
- [Answered ballots stayed in memory](answered-ballots-stay-in-memory.md), outside every limit.
- A gateway that restarted after its release [lost its list of tickets at once](refused-ticket-delays-the-seal.md).

**Known issues.** The refused ticket is mended, and the two slow voters in part. A fix for [the false release](false-release-leaves-no-mark.md) was measured and undone. [Copies of a seal](seals-proposed-again-and-again.md) are harmless.
The other three late seals stay, since each wait is what saves some voter: [the restarting gateway](flapping-gateway-holds-the-seal.md), [starved replicas](starved-replicas-seal-late.md), [the voter who has left](seal-overdue-for-tickets.md). No cure for those was built.

**Seen by reading, and left** to [the next review](review-3-break-gateway.md). Each takes two faults or more.

- A replica that cannot hear the surviving gateway knows nothing of its tickets, and may seal 1.5 s after the wait for them ends. One that restarts forgets the named voters.
- A gateway learns that the settings have changed from the replicas that it happens to ask, so a liar can keep it from relaying for a new gateway.
- While a look-up hangs, for up to 30 s, a lane keeps the ballots whose proofs have failed behind one that is still in line.

**Not tried.** A rush, the siege, a browser, version 2.0's gateways, and round trips of over 2 s to every one of several replicas.
