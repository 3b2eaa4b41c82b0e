# Second review: the clients, the audits, the console and the pages

By somebody who had not written these fixes. Each figure is one run on a crowded machine.

**Found and mended:** [two votes from two copies of a console](one-voter-replaced-twice.md), [a read that a trickler held for ever](trickler-holds-a-refusal.md), [the console's memory](console-sends-a-whole-workbook.md),
[requests that only Go refused](second-verifier-passes-a-request.md), and [a hint of `found join`](join-says-start-again.md). **Open then, and since mended:** [the last spare number](last-spare-number.md).

**What held.**

- Three copies of a console that replace and add at once: `TestThreeConsolesAtOnceEachGiveLinksOfTheirOwn`.
- 300 slow readers of large replies, each from its own address, for 100 s. The gateway peaked at 1.3 GB, within its 2 GiB, and gave `results` in 0.1 s meanwhile.
- Eight gateways behind one link with round trips of 600 ms, where 2% of packets held their connection up for 0.6 to 7 s. The kernel had no means to drop them, so a proxy did that.
  `audit` of 70 ballots passed in 65 s at 2 Mbit/s. At 400 kbit/s `results` took 84 s, and the second verifier 75 s. At 64 kbit/s `vote` took 16 s. With 1.2 s and 5%, `results` took 82 s and `vote` 19 s.
- With `HEAVY=1` the verifiers agree on 1,251 archives, and on 1,024 of a poll with groups: `TestAuditOfAPollWithGroups`.
- The hints of `operator` and `reset`, followed by hand, through to the wait that `reset apply` names. That of `--accept-unsigned-state` was not tried.
- On a network of version 2.0, two gateways give a quote. One gives none, and `--fee` works. The console has no such setting, so there it cannot launch: the changelog now says so.

**Changed tests.** Those that lost `bugtest.Open` or a skip, `slowlink`, `flow_test.go`, `poll.txtar` and `resend.txtar` are as strict or stricter.
For one changed field only the verdict was compared. The names cannot be held equal, since about a hundred archives break several checks, but they must now share one. That rule had hidden the difference above.
`TestOutages/InLineAtTheClose` now makes its polls again, with a later close, if getting ready takes over two thirds of the time or fails after the close. From the first ballot of a page on, nothing is tried twice.
Its patient poll has ten minutes to decrypt, where it had two, so that a slow browser cannot outlast its seal.

**Left as it is.** A gateway that sends just over 1 KB a second can [delay Go](trickler-delays-go.md) for 20 minutes and the second verifier for 40, where they want a second gateway's word. That is by reading, and no verdict changes.

**Not tried:** mail, the page over a link with loss, and uploads with real loss.
