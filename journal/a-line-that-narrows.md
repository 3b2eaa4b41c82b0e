# A line that narrows as far as that helps

**The problem.** The boxes' [line](a-line-of-polls.md) had a floor: its first places, or 100. On too few processors that was too many, and [polls failed in bulk](bugs/polls-fail-in-bulk-on-too-few-processors.md).
And it judged all polls by its first round. If they later took a quarter longer for any reason, such as a dead box, it sank to that floor and stayed there.

A floor of two is no answer by itself. A review showed that polls which only await a spare or a disk then narrow it until 88 of 300 end.

## The design

It is in `box/line/pace.go`.

- **Each halving is a trial.** If polls that were called with half of the places are not a quarter quicker, the places come back, and that time becomes the usual one.
- **Below the floor** it goes only once polls take 2 s there. It then aims at 1 s, or [1.5 s once the shortage is proved](bugs/polls-fail-in-bulk-on-too-few-processors.md#with-a-tenth-of-the-processors-or-seconds-to-decrypt), and a round brings it to the width that would have taken that.
- **Polls that sat through an outage are not judged.** That is a second with nothing in the log, on a box that is idle, while they wait for the ledger.
- **Polls whose shares keep coming are not taken for stuck,** though the box is idle. Before, slow members got four times as many polls every 2 s.
- **Within 1.5 s a poll may take half as long again as is usual,** and not only a quarter.
- The first places go by the processors that the box may use, which allows for a container's quota.

## In a model

`pace_test.go` runs the real line. Polls share processors, and cost thrice as much after 3 s.

| Polls ended in a minute | Possible | Before | After |
|---|--:|--:|--:|
| 40 first places, 10 a second | 600 | 307 | 569 |
| The same, 5 a second | 300 | 21 | 206 |
| 16 first places, 2 a second | 120 | 7 | 96 |
| 40 first places, 2 a second | 120 | 0 | 3 |
| 128 first places, far apart, 30 a second | 1,800 | 1,419 | 1,658 |
| The same, 10 a second | 600 | 11 | 185 |
| Only the members are short, 10 a second | 600 | 0 | 575 |

| Seconds for a shard's 2,500 polls, each with a way of 1 s, on processors for 400 a second | Before | After |
|---|--:|--:|
| No fault | 8.7 | 8.6 |
| An election of 2 s, at 0.5 s; at 3 s | 11.5; 11.3 | 11.4; 10.7 |
| The way grows from 0.8 to 1.4 s, as beside a dead box | 11.5 | 9.6 |
| Both, on busy boxes | 12.8 | 13.2 |
| The way grows to 2.2 s | 40.5 | 15.5 |

So with no fault the line already let eight shards end over 2,000 a second, and still does.

**Cost.** Where seven or nine polls of ten await a spare on busy boxes, the trials make the close up to 27% longer.

## On real processes

Polls of 6 of 11 at the toy profile, with 60 operators, four replicas and one shard, closed with 20 s to decrypt. Keys were made on four cores, and all nodes were moved to one just before the close. The host was busy, so equal builds differ.

| Polls that completed | Of 400 | Of 800 | Of 400, on three tenths of the core |
|---|--:|--:|--:|
| Before | 143, 135 | 61 | 0 |
| After | 288 | 307, 239 | |
| After, with the boxes also proving totals to members | 234 | 179 | 34 |
| Earlier forms: only the line and the [ration of copies](bugs/copies-through-the-replicas-crowd-out-the-work.md) | 251, 195 | | 45, 0 |
| Earlier forms: also swamped, from the first moment of being starved | 374 | 371 | 40 |

When 300 polls closed evenly over 15 s, the core was full, and all ended in 18 s: 16.7 a second, or 333 in the window. So with under half of the processors that they need, polls now end at 72 to 92% of that rate, and in the one run with the boxes' proofs at 54%, whose unloaded rate was not measured. The aim was 80%. The "before" is an older build, so other changes' savings are in the gain too. Those that failed named nobody.

With the round trip at 80 ms, the leader killed, and 600 polls on replicas that had a part of a core each, old and new side by side took 12.5 and 13.2 s, once. The replicas were the limit there. No real run was large enough for the line to be.

## Wrong guesses

- **That the line could leave its narrow mode once it was back at the floor.** It then ran at 2 s a poll, and the rate fell from 20 a second to 10.
- **That one trial in vain should restore the floor.** At five places a trial has two witnesses, and one false verdict put 20 polls on half a core. Once a trial has shown a shortage, another now only undoes its own halving.
- **That a replica's time of being starved should run down again.** It then said that it was swamped only now and then, and in each pause members prepared all the shares that they had put off. Of 800 polls, 135 and 138 completed, where 371 had.
- **That only slow polls should be witnesses,** since quick ones end first. It changed little in the model, and was taken out.
