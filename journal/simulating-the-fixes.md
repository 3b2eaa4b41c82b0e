# Which fixes the simulation has

[The simulation](../docs/simulation.md) runs the product's cores under drivers that are copies. So a fix to a driver needs the same fix there, and the schedules should draw the fault that found the bug.
This is the check of that, for the 43 most serious bugs of version 2.0, by somebody who wrote none of their fixes.

**The copies had fallen behind.** A replica served as soon as it was through the gate, and never told its core of the floor's syncs or of blobs. A gateway took one replica's word for the time, and for a poll's end when it came to
release. A requester believed one refusal, so the liar had been kept from giving it any. All that is level now, as are the scouts and a member's loyalty to its replica. With the new faults, the schedules then found four bugs:
[a gateway that blamed live members](bugs/absent-gateway-blames-members.md), [an outage that did](bugs/outage-from-the-seal-on.md), [members' work held by a hung disk](bugs/hung-leader-holds-shares.md) and [a ticket forgotten](bugs/ticket-for-a-spent-pass.md).

*Core* means that the simulation runs the fixed code itself, and *copy* that its driver has the same fix. *Harsh* faults are drawn with `--harsh`.

| # | The bug | Has the fix | Draws the fault, or why not |
|--:|---|---|---|
| 1 | [a gateway loses its line](bugs/gateway-lost-its-line.md) | core, copy | yes: every harm, on gateways at the close |
| 2 | [the warning is lost](bugs/notes-lost-on-the-way.md) | core, for the warning | yes, and the judge demands it. Clients and archives are not simulated |
| 3 | [a power cut drops confirmed entries](bugs/promises-not-synced.md) | no: it is in the store's files | power cuts lose all that was not synced, but a disk is one image. The store's own tests cut the power at each write |
| 4 | [half a state](bugs/half-a-state.md) | no | no: there is no database to damage |
| 5 | [a replica astray, or rolled back, answers](bugs/astray-replica-answers.md) | core, copy | a minority's old disks, yes; all of them in `TestARolledBackLedgerServesNobody`, since such a run never ends. No state is ever wrong, so it shows only that no honest fault makes a rival |
| 6 | [a reset's plan hides a loss](bugs/old-floor-file-hides-a-loss.md) | no | no: a reset is an offline command |
| 7 | [one failed read gives up a database](bugs/failed-read-gives-up-database.md) | no | no: reads never fail |
| 8 | [a long outage never ends](bugs/long-outage-never-ends.md) | core | too few signers, for up to 40 s and not for days. No snapshots; the core's own simulation has them |
| 9 | [a hung disk](bugs/hung-disk-stops-the-ledger.md) | core, copy | harsh: the data folder, the keys folder, or applying |
| 10 | [a lone replica seals on every line](bugs/lone-replica-sealed-on-every-line.md) | core, copy | yes |
| 11 | [over-weight ballots](bugs/over-weight-ballot-takes-its-batch.md) | core, copy | harsh: passes that weigh more than the poll holds |
| 12 | [late ballots crowd look-ups](bugs/late-ballots-crowd-look-ups.md) | core | no: it takes over 4,096 ballots |
| 13 | [heartbeats to a false address](bugs/heartbeats-sent-to-a-false-address.md) | no | no: machines have no addresses |
| 14 to 16 | [pieces overwritten](bugs/pieces-overwritten.md), [keepers that rejoin](bugs/keepers-that-rejoin.md), [hand-overs](bugs/hand-over-ended-by-one-replica.md) | no | no: there are no pieces, and nobody leaves |
| 17 | [pieces deleted by a wrong clock](bugs/pieces-deleted-by-a-wrong-clock.md) | core, for the estimate of time | harsh: members' clocks are wrong, but they keep nothing to delete |
| 18 to 22, 24 | pages, the console, quotes, passes and files | no | no: those programs are not simulated |
| 23 | [a write both refused and made](bugs/newcomers-refused-transfer.md) | core, copy | for requests, yes: the liar refuses them, and the judge demands that none that is refused is made. No transfers, and no write lives to expire |
| 25, 27 | [unpaid reads](bugs/unpaid-reads.md), [dense polls](bugs/dense-polls.md) | no | no: calls have no size, and no rations |
| 26 | [false polls hide new ones](bugs/stranger-hides-new-polls.md) | copy, of the scouts; fetches have no queue to fill | harsh: a liar hides polls and names false ones. No stranger's flood |
| 28 | [a line is filled](bugs/organiser-fills-the-line.md) | core | no: it takes many polls of an attacker's |
| 29 | [a liar's address](bugs/liars-address-stops-the-network.md) | no | no: no addresses |
| 30, 33, 40 | [swept](bugs/swept-epoch-key.md), [kept](bugs/epoch-keys-kept-by-one-replica.md) and [unsynced](bugs/unsynced-keys-and-pieces.md) keys; [a flipped floor](bugs/flipped-bit-lowers-floor.md) | no | no: there are no epochs, and no files |
| 31 | [a cached answer](bugs/cached-answer-keeps-a-poll-shut.md) | copy: a gateway keeps only the proved record | no: voters do not fetch the poll from it |
| 32 | [operators marked away](bugs/operators-marked-away-by-one-replica.md), or [stopped](bugs/operators-stopped-by-one-leader.md) | no | no: operators send no heartbeats, and never exit |
| 34, 35 | [memory](bugs/peer-takes-any-memory.md) and [disks](bugs/quota-taken-over.md) without bound | no | no: neither is counted |
| 36 | [a lost snapshot](bugs/lost-snapshot-never-replaced.md) | core | no snapshots; the core's own simulation has them |
| 37 | [a signer that lags](bugs/lagging-signer.md) | core, copy | harsh: it stops applying for up to 40 s |
| 38 | [time steps back](bugs/time-steps-back.md); [a gateway's own clock](bugs/gateway-closes-by-its-own-clock.md) | core, copy | harsh: clocks 3 s or an hour wrong, and a liar's false time |
| 39 | [a seat sleeps](bugs/seat-sleeps-through-its-window.md) | core | a liar's refusals, yes. A member's disk never fails: the checker knows no member that is live for only some of its work |
| 41 | [after a reset](bugs/gateway-shows-a-lost-poll.md) | no | no: no resets |
| 42 | [a sleeper](bugs/sleeper-never-stands-in.md); [a lost release](bugs/lost-release-never-sent-again.md) | the second: copy | releases are lost, but never behind 256 polls. No hand-overs |
| 43 | [blame](bugs/lone-replica-blames-everybody.md) for the wrong members | core, copy | yes for whom a failure names. Misses take polls of minutes, and the rules' scenarios have them |

**A second comparison** read each real driver beside its copy. The hung leader's fixes and the scouts were there, but an outpaced replica still did the work that it turned away. These were missing, and are level now:

- A gateway names voters in rounds, leaves out replicas that are not in touch, and asks only two fellows. The copy told everybody at once.
- Its heartbeats dial anew after a missed turn, and give up after 5 s.
- It tells the lines of an upload with a ticket, searches again for a poll that the watch names meanwhile, and asks for the time twice before it opens a poll.
- A replica tells its core whose blobs it could not copy.
- A member sits a long outage out, and holds its calls back meanwhile.
- It fetches a poll's key at its first batch.
- It reads no news from a new stream until the log has been proved.

The schedules then found three bugs: [a proof](bugs/log-proved-by-a-hung-replica.md) and [a new poll](bugs/hung-replica-keeps-a-poll-shut.md) that were asked of a hung replica, and [a stale refusal](bugs/stale-search-refuses-a-ballot.md).

**Still not level.** No replica is ever swamped, so nothing that follows from that is copied. A watch always waits for a barrier, where a real one may send its news first. A member learns the time from statuses, and not also from its watch.
Peers attest a proof in one round trip, whatever their state, and no call ends for its age alone. The leader gathers no batches.

## Runs

About 160,000 schedules, nearly all from new seeds and on the code of their moment: 47,000 plain, 29,000 with long faults, and 88,000 harsh. After the last fix, 14,000 plain and 21,000 harsh ones had no failure.
Two earlier harsh seeds were not mended. In 111516 one replica of three lies while the leader's disk hangs, and a poll misses its deadline, which the promises allow of a liar. 128419, which now passes, was [a seal that starved replicas make late](bugs/starved-replicas-seal-late.md).
