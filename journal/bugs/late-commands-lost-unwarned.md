# Three changes that began just before a close were lost with no warning (open)

**Found by.** An independent record of requests, in [the final checks](../final-checks-3-1.md#the-record-of-requests) of 8f6264f1.

**Showed.** Three runs of `vote --change` were started 1.03, 1.18 and 1.46 s before one close. Each ended as `TooLate`, and the result has no warning. No gateway was under a fault.

**Cause.** Most likely the crowded machine. Its disk stalled from 0.9 s before the close, and the three changes were first saved 0.32 s before it, and twice 0.23 s after it. The rig dates a command's change from the start of its process, while the promise goes by when it is sent.
But the record does not have a command's requests. If a look-up or a notice did reach a gateway in time, that voter should have been counted, or the result should warn. **We cannot rule that out.**

An earlier run of that rig, on overloaded cores, also lost one voter with no warning, who began 1.01 s early.

**Fix.** None was tried: it was found after the code was frozen.

**Test.** None yet.
