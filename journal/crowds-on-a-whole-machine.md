# Crowds on a borrowed machine

**The problem.** At three and ten times the best rate, [the lab filled its own cores](the-lobby.md#the-table-as-far-as-it-was-measured), so no such run counted. It had twelve.

**The question, written before the machine was borrowed.** With 28 cores for the lab, what share of its best rate does a network keep at those loads, beside 3.1's nodes?

**It was not answered here.** We stopped the first ramp after a minute, to play [`federation`](federation.md), and had no time left afterwards.

| Way | Why not |
|---|---|
| Voters on several machines | They would have only those machines' addresses. Gateways take turns by address, so that measures a crowd behind a few routers, and not these workloads |
| One idle machine of 32 cores | Nothing against it. The ramp and the four crowds take about 20 minutes for each build, and must all be on one machine |
