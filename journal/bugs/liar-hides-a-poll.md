# A liar that keeps a gateway's watch can hide a new poll (open)

**Showed.** By reading, and then with stand-in replicas. A gateway should fetch a poll as soon as it has its key, so
that voters can get in line while the ledger is out. With a liar, it does not until a ballot names the poll.

**Cause.** `follow` watches one replica, and stays with it for as long as it sends keepalives. Nothing shows what it leaves out.

**Fix.** None has been tried. Watching k replicas at once should do: what a watch says only ever leads to asking for proof.

**Cost.** If the ledger is out at the first ballot, that gateway puts nobody in line. The result may carry the warning.

**Test.** `STRICT=1 go test ./internal/node/gateway -run TestBugALiarThatKeepsTheWatchHidesAPoll`, which is expected to fail.
