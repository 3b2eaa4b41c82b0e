# A repair that had failed for a while slept as long again, and ballots were then lost

**Showed.** On real processes. Three signers of a batch came back on empty disks while a fourth was down for three minutes. 42 s after its return they still lacked the batch, and three more lost disks then lost it for good. A repair is promised within 30 s.
After 100 to 160 s in which fewer than Q replicas ran, it took 48 s once, and over 80 s twice.

**Found by** the tester of ballots, in the fourth session.

**Cause.** The pause after a failed check doubles up to half an hour, and nothing cut it short.

**Fix.** A check reads a whole file, so those stay spaced out. Between them, every 5 to 10 s, a member asks for one of the pieces that it could not get: the smallest batch of each set of signers, in turn. Once one comes it checks at once.
A check or a first listing that only the ledger keeps from its end is repeated within 10 s, or a minute if the ledger is swamped.

**Cost.** Where ballots are lost for good, each member that lacks them has a gateway gather what is left of one batch every 5 to 10 s, until the retention ends.
If many sets of signers are lost for good, a piece that can be had waits its turn behind up to 31 of them.

**Test.** `go test ./internal/node/operator -run AStuckRepair`, and on real processes `HEAVY=1 go test ./internal/node/operator -run ALongOutageWithin`.
