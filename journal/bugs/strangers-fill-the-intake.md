# Strangers could take the places of a replica's batches

**Showed.** By reading, and then with a replica whose 128 places were taken: a batch for no poll, a forged one and an old one each waited for a place. In the queue for places, every address had a turn for each of a gateway's.

**Cause.** A batch entered [the intake](more-batches-than-the-ledger-takes.md) before it was checked. One that is refused held its place while the replica caught up, which takes a round trip.
So a stranger with a thousand addresses, and no key, could leave a gateway a thousandth of the turns, and make the replica say that it is swamped.

**Fix.** Only a batch whose certificate holds takes a place. For those, allowances take turns first, as they do at the door.

**Cost.** A batch is put to the rules twice, before and after its wait. One that is given up while it waits has had its signatures checked for nothing.

**Test.** `go test ./internal/node/ledger ./internal/net/limit -run 'TakesNoPlace|LaneThatTheyShare'`. No flood of such batches was run.
