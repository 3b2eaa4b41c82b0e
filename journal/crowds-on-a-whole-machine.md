# Crowds, with a lab that keeps up

**The problem.** At three and ten times the best rate, [the lab filled its own cores](the-lobby.md#the-table-as-far-as-it-was-measured), so no such run counted. It had twelve.

**The question, written before the machine was borrowed.** With 28 cores for the lab, what share of its best rate does a network keep at those loads, beside 3.1's nodes?
We took one idle machine of 32 cores. Voters on several machines would have had only those machines' addresses, and gateways treat a crowd from a few addresses differently.
