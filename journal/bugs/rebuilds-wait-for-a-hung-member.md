# Rebuilds that waited for one hung member held up the repair of other polls

**Showed.** On real processes. An operator lost its disk while its only partner on seven small polls was paused. After 40 s it had 6% and 27% of its pieces of a sound poll of 6 of 11, in two runs. Three more lost disks then cost 15 and 12 ballots.

**Found by** the tester u-ballots.

**Cause.** A gateway waited 15 s for the paused member, anew for each batch. Those calls filled the operator's window.

**Fix.** Once an operator has sent next to nothing while a call for a piece waited 10 s or more, the gateway says at once that it is unavailable, until it answers one. The same goes for a gateway that relays.
The same case then had all its pieces within 20 s, and lost nothing.

**Cost.** The first 15 s are still lost. A member of whose reads one hangs is asked for no other piece until that ends. An audit gives up on paused members after 28 s, where it waited 45 s, and must then be run again.

**Test.** `go test ./internal/node/gateway/members -run AnOperatorThatHangs`
