# Two gateways of version 3.0 end a notice

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** Three gateways of four ran 3.0 beside new replicas, against the runbook's order. The shard or the quorum was out across the close, and six voters ran `vote --change` from another folder. All six changes were lost, and up to two of the six results were clean. Before a21e843b they were lost too, but every result warned.

**Cause,** by reading. Version 3.0 refuses a notice as `AlreadyVoted`, and two like refusals end its delivery. The look-ups still say that a notice was given, which turns their warning off.

**Open.** No fix was tried. A refusal of a notice could rule out only that gateway, and look-ups be marked only while some gateway has the notice.

**Test.** None yet.
