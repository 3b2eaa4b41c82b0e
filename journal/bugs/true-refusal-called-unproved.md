# A true refusal was once called unproved beside a dead gateway

**Found by** [a trial of version 4.0](../a-homeowners-meeting.md), once. `vote` exited with 4 for a link that had ended. Nothing was counted.

**Tried.** In simulated time, with either of two gateways dead, five dead links were each tried three times: replaced before and after the launch, replaced after voting, given as a proxy, and revoked. All 30 tries got their true refusal within about 2 s.

**By reading,** one gateway's word stands only with the leaf that logs the refusal. If that does not come with it, "not known yet" is all that the voter's program can truly say. It was not reproduced, so nothing was changed.
