# Two gateways of version 3.0 end a notice

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** Three gateways of four ran 3.0 beside new replicas, against the runbook's order. The shard or the quorum was out across the close, and six voters ran `vote --change` from another folder. All six changes were lost, and up to two of the six results were clean. Before a21e843b they were lost too, but every result warned.

**Cause.** Version 3.0 refuses a notice as `AlreadyVoted`, and two like refusals end its delivery. The look-ups still say that a notice was given, which turns their warning off.

**Fix.** A refusal of a notice rules out only that gateway, and the notice begins again once all have refused. A gateway that holds it as late, as 3.0 does while the ledger is out, does not count as one of its two. The change then goes first to those that gave its tickets: it used to spend seconds at the old ones, while the new gave it up.

Marking look-ups only once there is a ticket was not chosen. The first look-up begins before any, so every slow one would warn.

**Test.** `TestANoticeGetsPastGatewaysOfVersion3`.

**Cost.** While the ledger is out, each pair of old gateways takes 0.4 s. A voter who comes with less time than that is late, and no result warns of latecomers.
