# A liar that kept a gateway's watch could hide a new poll

**Showed.** By reading, and then with stand-in replicas. A gateway should fetch a poll as soon as it has its key, so
that voters can get in line while the ledger is out. With a liar, it did not until a ballot named the poll.

**Cause.** `follow` watches one replica, and stays with it for as long as it sends keepalives. Nothing shows what it leaves out.
It could also bury a true poll under false ones, which all wait in one queue.

**Fix.** A *scout* watches each replica, on a connection of its own. It fetches the polls that its replica names one at a time, at that replica's charge and
past the queue, and tries until each is fetched or refused. So one honest replica that is up to date is enough, and a liar holds up only its own scout.

**Cost.** A connection and a watch from each gateway at each replica, with a message for each stage of each poll. The simulation has no scouts, since its replicas hide nothing from a watch.

**Test.** `go test ./internal/node/gateway -run 'TestBugALiarThatKeepsTheWatchHidesAPoll|TestNoReplicaHidesAPollAmongFalseOnes'`.
