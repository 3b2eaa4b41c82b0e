# One replica kept members' old epoch keys on their disks

**Showed.** The replica that two members watched said that they had set anchors for a long poll, or had reported a loss. Forty epochs later
they still had the key of the first, which opened a poll that had ended.

**Cause.** Neither field is proved, and either ended the seat's work until the close.

**Fix.** A reported loss no longer stops a member that has its secret. And a seat whose epoch key is still there ten seconds after its
opening was kept asks Q replicas for its anchor. If they show none it sends one, whatever it hears, and asks again.

**Cost.** One call to each replica for each such poll, and none if the key goes in time.

**Test.** `go test ./internal/node/operator -run TestOneReplicaKeepsEpochKeysOnTheDisk`, without its run that had no lie; and the last
scenario in seat/testdata/epochs.txt.
