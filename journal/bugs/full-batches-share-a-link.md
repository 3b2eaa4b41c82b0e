# Full batches from several gateways never passed one slow link

**Showed.** Each member had one link of 500 kbit/s, as the manual allows, and 300 voters came at once to three gateways. 174 and 234 of them were in line and `NotCounted`, with no fault (P10).

**Found by** the tester b-gateway, attacking [the fix of slow batches](slow-batch-sent-for-ever.md).

**Cause.** A frame had a minute, however well it was moving. Two full batches on one link take 68 s each, so both streams broke, and both went again from the start.

**Fix.** A frame has a minute for each 512 KiB. The reader renews its deadline as they come. The writer cannot see that through the kernel's buffer, and allows the whole at once. The same case then counted all 300, and no stream broke. So did 6 of 11 with two gateways, which had lost 255. Each was run once.

**Cost.** A peer that trickles can hold a frame's memory for minutes, within its window, and a poll's own gateway is evicted as before. A peer that reads nothing is dropped after five minutes, not one, if a full batch is on its way to it.

**Test.** `go test ./internal/net/stream -run AFrameEndsFor`
