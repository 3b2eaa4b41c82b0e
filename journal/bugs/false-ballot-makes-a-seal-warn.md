# A false ballot makes a seal warn of a voter who was given up

**Showed.** In [the lab's `power-cuts`](../lab-in-edition-3.md#after-a-power-cut), seals warned of one voter given up. Each time a ballot with a false proof had been offered at that gateway, and refused by others first.

**Cause.** A stub does not show that its ballot's proof is false, so a gateway awaits the ballot until it has seen it. Near a close, the first refusal makes the client send the stub to a third gateway.
The client does upload a refused ballot wherever it has been told `room`. But `Policy.verdict` ends the casting at the second refusal, though a stub is still unanswered.

It needs no fault. In one scan on simulated time, it showed in four of eight runs with three or four gateways, and in none of four with two.

**Fix.** Both clients wait up to four silences for their open stubs, and upload where those end in `room`. Whoever has a pass can still cause the warning, by sending a stub and nothing more.

**Test.** `go test ./internal/net/client -run TestAFalseBallotRaisesNoWarning`. It delays one gateway's answers to stubs by half a second.
