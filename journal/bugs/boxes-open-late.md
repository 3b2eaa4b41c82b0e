# After a power cut, the boxes came back seconds after the ledger

**Showed.** In `power-cuts`, a box served 0.8 to 2.7 s after its replica, and receipts came 3 s after the restart.

**Cause.** It learnt the time, with pauses that doubled; then the settings; and then read its folder. Gateways that it had sent away came back up to a second later.

**Fix.** Those overlap, a starting box keeps gateways' calls, and gateways probe while they lack Q boxes. [The steps and the figures](../lab-in-edition-3.md#after-a-power-cut).

**Left.** On crowded cores the first receipt still took over 2 s. A box that the genesis does not list reads its folder only after the settings.

**Test.**

    go test ./internal/node/box -run TestReceiptsFollowTheLedgersReturn
