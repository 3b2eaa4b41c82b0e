# The lab's voters forgot their tickets

**Showed.** In [the collapse on 16 gateways](voters-try-every-gateway.md), about 1,000 ballots had a ticket from a gateway that then refused them as `TooLate`.

**Wrong guess.** That gateways lost track of when a ballot first came. But in one machine's history most such voters *ended* with `TooLate`, which a client that holds a ticket never says. Gateways first tried 47 s after the ticket said it too.

**Cause.** After `Unavailable`, the lab's voter cast again with no tickets. The command line, the Go client and the black-box tester keep them.

**Fix.** So does the lab's voter. No check was changed. That run may have overstated how many voters the product would lose, and it was not repeated.

**Test.** `TestAVoterWhoCastsAgainShowsTheirTickets`.
