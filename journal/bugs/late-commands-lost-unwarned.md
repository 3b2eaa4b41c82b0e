# Three changes that began just before a close were lost with no warning

**Found by.** An independent record of requests, in [the final checks](../final-checks-3-1.md#the-record-of-requests) of 8f6264f1.

**Showed.** Three runs of `vote --change` were started 1.03, 1.18 and 1.46 s before one close. Each ended as `TooLate`, and the result has no warning. No gateway was under a fault.

**Cause.** The command saved its marks, its ballot and a note, with two syncs each, before it sent anything. That machine's disk stalled from 0.9 s before the close, and the three changes were first saved 0.32 s before it, and twice 0.23 s after it. No gateway heard of them in time, so none could warn.

We had put it down to the crowded machine and the rig's way of dating a command. But any voter's disk can stall. With each `fsync` held for 0.6 s by `strace`, and a start 1.4 s before the close, version 3.1 got `TooLate`, and its result had the earlier choice and no warning. That run's requests were not recorded, so this shows a sufficient cause and not the only one.

**Fix.** The command writes in the background, in order. If the ballot is not saved within 0.1 s, its stub goes ahead for a ticket, and the upload waits for the disk. A stub cannot be counted, so a crash still leaves no ballot out that the folder lacks. Saving a ticket no longer holds up the casting either. Under the same stall the change was counted.

Always sending the stub first would be simpler, but costs every voter a round trip.

**Test.** `TestAStalledDiskKeepsNoVoterFromTheirTicket`
