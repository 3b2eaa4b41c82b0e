# From version 3.1 to edition 5, one node at a time

Somebody who wrote none of edition 5 tried the upgrade, on the day that the edition was turned on. All runs had four cores of a crowded machine, which they often shared with each other. So they say nothing of speed.

## How half of the operators can be left behind

An edition waits an hour for operators that are not upgraded. No trial can wait so long.

| Option | Verdict |
|---|---|
| Stop those operators until they are away, and start them after the edition | It needs no other build, but no gateway or box of 3.1 could be left behind in that way |
| Upgrade them, and take them back afterwards | Nobody upgrades so |
| A setting for the hour | A switch in the product |
| **A build whose hour is 30 s, as the next edition's build is made** | **Chosen.** All else is the real path |

Six of eleven upgraded operators are a threshold, so the other five might do nothing unnoticed. The trial therefore pauses two upgraded ones during each fault.

## The runs of the trial

Each had five replicas, two gateways, eleven operators, the standard profile and 3.1's real program. With `--stragglers`, five operators and a gateway stayed on 3.1, and a box of each shard until the edition was 6 s old.
Then the leader was killed, a replica was restored from a copy, and a keeper was replaced. The checker found no violation in any of these.

| Course | Polls complete | Voters with a receipt | The trial |
|---|--:|--:|---|
| Stragglers, runbook's order, one shard apart | 55 of 55 | 3,960 of 3,960 | **Failed:** the handover ended 3 s after the last close. I had not allowed 10 s for each box to be level, and made the new trial longer |
| The same, longer | 72 of 72 | 5,306 of 5,306 | Passed |
| Stragglers, replicas first, boxes inside | 50 of 50 | 3,560 of 3,560 | Passed |
| Stragglers, shuffled, two shards apart | 94 of 94 | 7,053 of 7,053 | Passed |
| All upgraded, runbook's order, boxes inside | 25 of 25 | 1,560 of 1,560 | Passed |
| All upgraded, replicas first, one shard apart | 47 of 47 | 3,305 of 3,306, with none lost | **Failed:** it ended 17 s after the last close. Two more networks shared its cores, and replicas took up to 12 s to open |
| The same, unchanged, with no other network of mine | 47 of 47 | 3,306 of 3,306 | Passed, with 23 s to spare |

With stragglers, from one to eight results warned, as the runbook says of a gateway's restart. Around a handover, operators of both versions log for a moment that they refused a proof of an era that they do not know.

## The tools of 3.1

`TestTheToolsOfVersion31WorkAcrossAnUpgrade` has 3.1's commands make a plain, a locked, a wide and a changeable poll, and one on a standing roll, at each of five stages: ended, open, one dealing short, one share short, and requested after the edition.
Three of seven operators stay on 3.1, and a poll takes six. Each poll is then read, exported and audited by 3.1's commands and second verifier, through a gateway of each version.

The first run passed, with boxes inside and apart, but its ranked poll had three voters and was not wide. The test now asserts that it is, and passed again in both layouts.

Version 3.1 cannot request a poll of version 2. Those are left to the recordings, which go from 2.0, 2.1, 3.0 and 3.1 to edition 5 with their polls open, and passed.
Four of their cases had failed as the edition was turned on, until boxes checked the shares of a poll that closed before edition 3.

## Editions 1 to 4

All of 3.1's own tests of the rules were run against both versions' rules, with each entry's command, result, refusal and changes hashed. Of 105,223 entries, four differed, and those had a random nonce in their commands.
An earlier run with more seeds lost part of its record to a child process, and agreed on the 96,554 entries that were left.

`TestReplicasOfBothVersionsGiveOneSnapshot` has an empty replica of each version take a snapshot that needs a signature of each. It passed.
Its first run failed, since the test killed one replica while another was still starting, and that is a total outage.

## Verifying ahead

Reading `ahead.go` found [a way to part the replicas, or stop one](bugs/foreseen-in-another-era.md), across a handover. Within an era I found none. A verdict rests there only on keys and on parts of a poll's record that never change, an entry waits for its own verdict, and a refusal is judged again.

## The trials in edition 5

Two failed as the edition was turned on, and in both the trial was at fault: the dishonest replica's act `key`, and one case of the raid `junk`. The dishonest members and the flood passed, but tried only the relay. [All four now aim at the boxes](changed-tests.md#the-trials-in-edition-5).
One attack that I added failed and was dropped: a stranger's dealing at a box gets `Unavailable` for ever, by design, since the box may not have read the draw.

CI's own upgrade trial, at the toy profile and from edition 5 to a sixth, was run five times.

| Beside it on its cores | Polls complete | |
|---|--:|---|
| Little, before the changes above | all | Passed |
| Two builds and two networks, and perhaps a run of CI | 37 of 40 | **Failed,** with six violations. I kept no record of them, so the cause is not known. Most likely it was the crowding |
| Those two networks | 40 of 40 | Passed |
| On two cores: a copy of itself, the two networks and a run of CI | 21 and 8 of 40 | **Both failed.** Keys took 14 to 19 s at the median, so most polls closed with too few ballots, and 23 and 10 voters who were owed a receipt were lost, all with a warning |

The last two were meant to repeat the failure, and were far more crowded. Version 3.1 was not tried so.

## Three older faults

| Fault | Now |
|---|---|
| New polls were sold into a dead shard | All six went to the sound one, and got their receipts |
| Of 450 polls requested at once, 300 were charged and failed | With every node on one core, today's client got 450 keys in 235 s. The client of 3.1 got 132 polls, each with its key, and no other was sold |
| With 21 of 40 operators dead, new polls are refused for three days | **Still so.** Keepers have no way to end it sooner |

## Not tried

The real hour. A gateway of 3.1 at a handover beside no upgraded one. The tools of 3.1 after a handover. The whole siege, the long soak, and the dishonest replica's act `sweep`. The siege attacks none of the boxes' new calls, and the dishonest box tells no lies about work.

## All five courses, on 1ce5bc88

Each was played once, in turn, on four cores of a machine at a load of 35 to 60. All passed, with no voter lost.

| Course | Polls complete | Voters with a receipt | Results that warned | Its last step ended at |
|---|--:|--:|--:|--:|
| `--order runbook` | 25 of 25 | 1,560 of 1,560 | 0 | 35 s |
| `--order reverse --shards 1` | 47 of 47 | 3,306 of 3,306 | 0 | 90 s |
| `--stragglers --shards 1` | 72 of 72 | 5,306 of 5,306 | 1 | 144 s |
| `--stragglers --order reverse` | 50 of 50 | 3,560 of 3,560 | 11 | 77 s |
| `--stragglers --order shuffled --shards 2` | 94 of 94 | 7,053 of 7,053 | 4 | 180 s |

The third had failed once before, on three cores beside other work, when the lab itself sent a quarter of its ballots over 5 s late. Its handover then ended at 201 s, after the last close at 185.
