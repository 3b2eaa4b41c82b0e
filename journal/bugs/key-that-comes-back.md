# A key that came back was destroyed, though a poll needed it

**Showed.** A member of 2 of 2 was started once without its epoch key, and the file was then put back. The member shredded it, and the poll
failed with two ballots that nobody could read.

**Cause.** The member had reported the loss. The log then frees the epoch, and the seat did nothing more for a poll that listed it as lost.

**Fix.** A seat that has a secret does its part, whatever has been reported. Before an epoch's file is erased, sound or damaged, Q replicas
must list no open poll that was drawn with it, except those whose anchors the member can open.

**Cost.** Each erasure of an epoch key lists the operator's open polls at every replica, and waits while fewer than Q answer. A damaged file
stays until its polls end, since it may only have been misread. The poll's page goes on showing the member as having lost its key.

**Test.** `go test ./internal/node/operator -run TestAKeyThatComesBackIsUsed`. The scenario in seat/testdata/losses.txt said that the
refusal stands if the key comes back. That was the bug, and it now says the opposite.
The test as first written failed if the key went at all. It may go once the poll's own secret is kept and anchored, as any epoch key
must. So the test now fails if it goes without that, and restarts the member again, so that the share must come from its disk.
It also waits for the new key to be registered before the old one comes back. Without that the log may not have freed it, and the test could miss its case.
