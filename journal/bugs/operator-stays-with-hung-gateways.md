# An operator stayed with gateways that hung, so its pieces could not be read

**Showed.** On real processes. Two gateways of three were paused after a poll had ended. A minute later three signers lost their disks, and a minute after that three more. 10 and 4 of 22 ballots were gone, in two runs.

**Found by** the tester u-ballots.

**Cause.** An operator that only keeps pieces has streams to the first two gateways that answer. It left that question to the kernel's keepalive, which a paused process's kernel answers for ever.
So it never dialled the third, and the wiped members could not get enough pieces to rebuild their own.

**Fix.** If the network has more than two gateways, it pings a quiet one every 10 s. One that does not answer in 5 s keeps its stream, and the next is dialled too. The same case then lost nothing.

**Cost.** By arithmetic, 400 pings a second among the gateways of 2,000 operators. A hang takes some 15 s to notice, out of the 30 s for a repair.

**Test.** `go test ./internal/node/operator -run StaysWithGatewaysThatHang`
