# A roll's polls by time

**The problem.** A vote that names no poll may be guessed from a gateway's old list. Before it is uploaded, the client must learn whether another of the roll's polls was open at the guess. Gateways forget the ends that they saw when they restart, and version 3.1's client searched one requester's last 50 polls. So [a motion that another account requested was missed](bugs/guess-missed-an-ended-motion.md).

**Options.** None was timed.

| Option | Why not, or why |
|---|---|
| A table of roll, time of end and poll | Its cost is that of the answer. But Q replicas sign a hash of the state, so it could begin only with an edition, and would be incomplete before that. Clients would keep the old search until then |
| Filter by the index of requesters | A wrong guess: a roll has no owner. Any account may request its polls with the registrar's consent |
| **Walk back through the ends of all polls** (chosen) | The retention already keeps those in the order of time. It needs no new state, and works in every edition as soon as the replicas are upgraded |

The walk costs one key for each poll that has ended anywhere on the network since the guess, which is as a rule seconds ago. Which roll an ended poll had is cached, so its record is read once. It stops after 65,536 ends, and the answer then says since when it is complete. If a network ends so many polls within one gateway's outage, build the table.

A list has no proof that it is whole, so a gateway passes on only one that Q replicas give. In a rolling upgrade there may be one replica of each version up, and no Q that agree. Half a second after an answer of version 3.1, the gateway therefore says that it has no list, and the client does as it did then. A liar can bring that about only while the honest take longer than that.
