# Second review: the ledger under overload

By somebody who wrote none of it. Read: the door, handshakes, the intake, spells, the backlog, the stay of a watch, the rota of heartbeats, and the timing of shares.
Run on four cores of a busy machine: `rush-4` cut to 170 polls; `deadlines-80` and `flood --profile toy`, which passed; the simulation.

**Mended.** [A jam blamed members](jam-blames-members.md), and so did [a draw that was held back](held-draw-blames-members.md). [Strangers could fill the intake](strangers-fill-the-intake.md) and
[skip the queue of handshakes](handshakes-of-false-peers.md). [A handshake waited for a dead machine](handshake-waits-for-a-dead-machine.md).

**Open.** In an overload [a spare that is live for only 5 s](shares-put-off-without-an-overload.md) gives no share.

**Read, and left.**
- A watch may stay 30 s at a liar that never begins it. The liar gains nothing: it could begin the watch and send only keepalives.
- While a liar says "swamped", one beat in k still goes to an honest replica, but only once. If that one is lost too, the operator is away until a later beat.
- A share that is kept is for the one total that its seat has proved, which never changes, and each sending waits until that total is on the disk.
- A replica whose commits take over a second stays at 128 batches at a time. Gateways' batches grow instead. No slow disk was tried.

**Changed tests.**
- `TestASwampedLedgerExcusesADeadCommittee`: as strict. Real replicas that say "swamped" throughout must name all three members.
- `TestASwampedLedgerBlamesNoMember`: rightly changed, since it demanded that a dead committee be excused. But it no longer had a ledger that is only slow, and so missed the jam. `TestARushThatTheLedgerCannotDrainBlamesNoMember` has one.
- `TestBugInARushABatchWaitsOutAHungLeader`: it lost its limit of 5 s, and gained real replicas. It demands the refusal that only an outpaced replica gives, and the core's test holds that to a second. Together they are as strict.

These three, the new tests of replicas and those of handshakes passed eight times or more each, four at once on two cores.
`TestALedgerAtTwiceItsRateGoesOnCommitting` needs its cores to itself. With the new intake it failed once, by one handover of the lead, while other tests were being built and run on them; alone it passed, as the build before did.

**Not tried.** The whole `rush-4`, `siege`, peers of version 2.0, and a swamped replica in the simulation, which has none.
