# Gateways as witnesses

**The problem.** If every signer of a write comes back on an old disk that nobody has marked, the replicas are byte for byte those of a network that was switched off earlier, and that one must open. Version 3.1 [lost confirmed ballots that way](bugs/undeclared-snapshot.md): after a snapshot, a return to the folders that a replica was moved from, or a restore of every replica. No rule on the replicas' own disks can mend it.

## The first design, and why it was cut down

Gateways, operators and boxes would all keep a checkpoint. An open replica whose log did not extend one would stop for good. After an outage with a blank, barred or unheard replica, nothing would be signed until half of the gateways had spoken. The marks on restored folders would go. A review found six faults:

1. A handover or a reset with loss always has a blank or barred replica, and no gateway can have a checkpoint of an era before it opens. So both would deadlock.
2. At 3 of 4, one restart beside a dead replica would wait for the gateways. To drop a dead gateway takes the ledger that is waiting for it.
3. Without the marks, two copied signers at 2 of 3 would open and sign before a witness had connected. Version 3.1 stays closed there.
4. Half of the gateways is a permit: of two, a stale one would open the ledger.
5. Anybody with a stray checkpoint, as from a drill with copied keys, could stop every replica for good.
6. The check came after the election, when the short log already had the higher term.

Letting witnesses open a gate, so that 2 of 3 could restart beside a dead replica, was refused too. The gateway would become a trusted disk, and to close the gaps would put it into every commit.

## What was built

It only adds to the marks. A listed gateway saves its latest checkpoint, and shows it to each replica. A replica heeds that only at its gate, and only while under half are open. It waits 2 s for a silent gateway, or 60 s beside a blank, barred or marked member, and not at all at an era's first opening. A checkpoint that comes after the opening is saved and raises an alert, and only its gateway stops.

In the review's prototype every signer was put on an unmarked old disk, at five sizes from one replica to 5 of 7. The old gate forked in 50 of 50 runs, and the new one opened in none. 1,216 random schedules had no stall.

Choices that the design left open:

- **How a gateway learns of a restart.** An open replica keeps each call for a second, so its death fails the call at once, and the gateway then tries ten times a second. The call has its own connection, or the pool would take the replica for slow.
- **Which checkpoints count.** Only those of the log that the gateway follows, each proved to extend the last. To take any that it had verified, as in an answer that it relays, would let a fork's longer checkpoint overwrite the evidence.
- **When it saves.** At once, and then at most once a second. So a power cut that takes the gateway too loses at most the last second's evidence.
- **Whether the best log is long enough.** As a rule some replica's floor is as long as the checkpoint, and the best log reaches that floor's entry. But floors may all be old beside a whole log, and version 3.1 reports none. Floors alone stalled some of the prototype's schedules. So the gate then copies the best log, applies it to a second state on [a copy of the database](bugs/rehearsal-in-one-batch.md), and polls again. The outcome is kept for that log and checkpoint, or a closed gate would apply the log ten times a second.
- **What an era's first opening is.** A floor cannot tell: an idle ledger signs no new leaf after a handover, and an offline copy has the era's first floor. So a replica writes `keys/served` when it first serves in an era, and the gate waits if any member has that. A folder that only 3.1 has run has no such note, and [waits 2 s](bugs/old-disk-from-before-the-upgrade.md).
- **A gateway that was listed after the backup** sends the proof of the settings that list it. It is heeded, and the gate then [awaits the gateways of those settings](bugs/reset-waited-for-a-dropped-gateway.md).

**A bug on the way.** A lone replica passes its gate inside `replica.Open`, before the node had said which gateways there are. So it waited for none, and opened on an old disk. The tests on real nodes caught it, and the core's simulation could not have.

## What is left

A loss is still silent if every gateway that saw the write is down for the whole wait, or was restored with the replicas. The first that returns then reports it. Disks that have never served in their era wait for nobody, so only a gateway that is quicker than their gate stops them. SECURITY.md states these. No system can do without some memory that outlives the restore.

## Version 3.0

Version 3.0 cannot say that it was restored, and heeds no peer's floor. Version 3.1 [counted it as blank in some cases](bugs/undeclared-snapshot.md#what-was-tried-against-version-30), and each left a way to lose data. Now a status without `applied`, which 3.1 always sends, is no answer. So such a replica counts as down, and once upgraded it is an old disk like any other. That deleted four functions and a callback.

To refuse peers that are over one release older was the first idea. But 3.1's handshake has no version, and a blank replica does not know its log's edition. The handshake now has a protocol number, for the next time.

## On real processes

Three replicas and two gateways on one machine were upgraded from 3.1 one at a time, with a payment after each step. The times are of one run, from the start of all replicas until all were ready.

| Start | |
|---|---|
| One replica and one gateway still run 3.1 | 2.1 s, since that gateway is silent |
| All are upgraded | 0.2 s |
| All replicas on the folders that they were moved from, a payment short | they stayed closed, and said why |
| One of those has its true folders again | 0.5 s, with every payment |

`devnet` used to start gateways only once the ledger served. A resumed network then waited 2 s for them, and a copied one a minute. Any script that starts nodes in that order will too.
