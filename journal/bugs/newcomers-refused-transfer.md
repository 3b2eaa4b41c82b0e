# A transfer that was refused to a new account was made later

**Showed.** A key that had never held money paid, was told `InsufficientFunds`, was funded and paid again. A gateway then sent the first
write once more, and the payee held 200. Nobody lied. A lying leader could do the same to an account that had just been funded: it
kept two followers in the past, they refused with it, and three of seven were enough for a gateway.

**Cause.** That refusal was not remembered, lest strangers fill the log. And nothing told a refusal that lasts from one that holds only
for now: k replicas that gave the same reason were believed.

**Fix.** The rules mark the refusals that no copy of the write can outlive (`rules.Lasts`), a replica signs only those, and a gateway passes a
refusal on only with Q signatures. Such a key's refusal now goes through the log too. All such keys share one ration at each replica, and
beyond it the refusal is unsigned, which a gateway calls `Unavailable`. The other design was for a write to name a size of the log that
its author had seen. That changes the format of every write, and needs the leaf of each account's first money, which no database has.

**Cost.** A refusal needs Q replicas in place of k, and one signature from each. Strangers can add 16 entries a second at each replica,
with no leaf, and can so delay a newcomer's refusal until the write expires. Until Q replicas are upgraded, every refusal of a write is `Unavailable`.

**Test.** `go test ./internal/net/client -run TestARefusedTransferIsMadeLaterByAGateway`,
`go test ./internal/lab/liar -run TestBugOneLeaderHasKReplicasRefuse`, and `go test ./internal/node/ledger -run 'TestRefusalsThat|TestStrangersShare'`.
The first used to offer the refused write to two gateways. One signed refusal now settles it, so the test gives it to the gateway that keeps the copy.
