# The manual of version 4, and a second reading of its promises

## The problem

The manual had 67,276 words, against a limit of 62,000. Its page on speed described version 3.0, its page on the seal was a list of rules that only its writer could read, and no page showed a whole election. The program still called itself 3.1.

## What was cut

| Option | Verdict |
|---|---|
| Shorter sentences | No. That is how the seal's page became unreadable |
| Move the specifications beside the code | No. It would meet the count and shorten nothing, and the second verifier is written from them |
| **Cut history, repeats and recited special cases** | Chosen |

Older figures went to [earlier-figures.md](earlier-figures.md). The lab's keys are now described only by their Go types. The steps of an upgrade stood in both the runbook and the changelog, and are now in the changelog. The guides lost the cases that an error message explains when it happens.

The seal's page lost its finer rules, such as how often a knock is retried and when one gateway is believed about another. `rules/beats.go`, `rules/troubles.go` and `gateway/logbook` have them. It gained a worked example for each main rule.

We guessed that the guides would give most of the words. They gave under a third of what was needed, since examples took back much of what was cut. Over a third of the manual is specifications and promises, which cannot shrink.

## The promises, beside version 3.1

A reader who wrote none of version 4 compared promises.md, promise-list.md and SECURITY.md at 288f64f1 with those of 71e4a018. No entry of the list was removed or reworded. This is a reading of the documents, and of the code only where it says so.

[One change was accepted beforehand](work-at-the-boxes.md): Q boxes of a shard can learn members' keys, and a poll needs Q of them in both windows, or fails as `LedgerUnavailable`. **These are weaker too.**

| Promise | What is weaker | Does the list say so? |
|---|---|---|
| P16, P31 | A result cannot be read while no box has its proofs. The replicas used to keep them | Yes |
| P62 | A request is refused while every shard is out | Yes |
| P62 | A request with no `draw_window_ms`, as all of 3.1's are, is refused while the line for draws is long | No |
| P34, P35 | After a total outage the replicas wait for a silent gateway, for 2 s or a minute. That can cost receipts and polls | As a miss of P34 |
| P4 | A total can wait behind 4 polls for each of a box's processors, where it was 100 in all. Its members may then be named. Where nodes are near, that is fewer on any box of under 25 cores | Since mended: the known miss is at 100 polls again |
| P4, P5 | A crowd at over half of the gateways puts off the seal's last moment, by up to an hour. So that many lying gateways can hold a poll open, and let voters in, for that long | No. SECURITY.md still gives five minutes, outages apart |
| P10, P17 | A gateway that has been cut off for 30 s is not waited for if all the others say, even falsely, that its URL is dead. The result warns | Only SECURITY.md does |
| P21 | A result with no fault or overload can warn: after an `OverWeight`, a sleeping tab, or a voter who was slow to open the poll. The lab's checker accepts those | Only promises.md does |
| P15 | Q keepers can choose who may be drawn. With a short `dormant-after`, k liars can drop sound operators | Only SECURITY.md does |
| P42 | A full gateway can turn a connection away. A box's documented memory has doubled, and a replica with 20,000 polls passes its 2 GiB | Only limits.md does |
| P43 | `vote`, run again with its answers after a logout, is refused. With none it still gives the receipt | Only the changelog does |
| P55 | A contest can close early on its organiser's word for its size | Only SECURITY.md does |
| P60 | A shared console's deputies and scrutineers can read a locked result | Only SECURITY.md does |
| P33 | A lying box beside a dead one can have live members named | As a known issue |
| P10, P53 | `crush` lost far more voters than in 3.1, and once some who were owed a receipt | As a known issue |

SECURITY.md also states limits that 3.1 had and did not state: unmarked old disks, operators who are left out of a registry, and three days of censored heartbeats.

These are stronger: a voter who began W before the close is counted or warned of, a ticket holder who left early is warned of, a long dead gateway no longer holds seals, and gateways can notice old disks.

Each of the 70 tests that the known issues named exists, and no other is named `TestBug`. `go test ./internal` holds that. Their last section has no tests.
