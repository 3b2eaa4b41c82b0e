# What gateways say in edition 5

The rules of [edition 5](edition-5.md) rest on three things that no gateway said.

## A shard that is out

Gateways named only shards with a closed poll, so six new polls of six were still sold into a dead one.

| Option | Verdict |
|---|---|
| Go by failed stores | A shard with no poll has none. And one poll that has filled its room at the boxes would stop the sale of all others |
| Probe every shard each second | With 32 gateways, 16 shards and four keepers that is 2,000 calls a second, for ever |
| **Probe a shard that is for sale once nothing has shown for 3 s that it works** | **Chosen.** Any row of it in the log shows that, so a busy shard gets no probe |

A shard is named within 7 s of its failure, and no longer within about a second of its return. A box whose disk is full counts as out. A poll's own gateway probes only for late seals, as before.

## A crowd

A gateway names a shard from when it gives a timely voter a pause until W after the last such pause ends.

It must also know how much time the crowd has added, or it calls voters back at twice their pace for a last moment that has moved.

| Option | Verdict |
|---|---|
| Go by its own word | The rules want over half of the gateways. If the others are idle or dead, its pauses would outlast the seal, and lose voters |
| Ask the others, in the answer to a knock | A liar could say it to this gateway and not to the ledger |
| Ask Q replicas | A call for each closed poll, or a new one for shards, just when all are busiest |
| A leaf when a crowd begins, and one when it ends | A gateway that is behind in the log would not know that it had ended, and one that restarts would miss the first |
| **A `Crowded` leaf every 3 s, with the span so far** | **Chosen.** Each is true for good, and a brief crowd logs nothing |

A gateway keeps only the latest span of each shard, so it can only underrate the time left. Tools of 3.1 pass over the leaf, as over `Worked`.

## A voter who is too heavy

A gateway could refuse a stub as `OverWeight` on Q replicas' word. The ledger then never saw the ballot, and a restart lost the warning.

My first plan was a field of the beat. That leaves a gap between the refusal and the beat, and needs a list that is sent until it is logged.
**Instead the gateway gives that refusal only once the ledger's own count is above zero.** Until then the voter gets room, and the ledger refuses the row. It costs a poll one upload, and needs no format.

## Tens of thousands of polls

Four questions walked over every open or closed poll, at each beat or knock, and each seal moved a sorted list. The core now keeps its polls in B-trees.

A gateway that lagged also listed, in every beat, each poll that had closed within its lag: thousands in a rush, up to 50 times a second, through the log. A beat already says up to when its evidence is whole, and the rules clear no later close. So from edition 4 that time is held back instead.
Both were found by reading, and their gain in a rush was not measured.

## A gateway that is long dead

One that refuses connections cost nothing already. One whose machine is off cost a new voter 0.85 s to open the poll, and a second more to cast: 2.1 s in all on simulated time, where 0.2 is usual.
A kernel takes a connection however busy its programs are. So the Go client now tries a second gateway once the first has taken none for a quarter of a second, and `TestALongDeadGatewayAddsNoSecondToReceipts` holds the whole vote to under a second.
A browser cannot tell, so the page still loses a second. Having other gateways name the dead one would serve it too, but would let a liar choose where voters go.
