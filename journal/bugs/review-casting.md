# Review: tickets, and the seal's wait for them

**Attacked,** mostly by reading: protocol/seal, ledger/holds, the gateway's tickets and line, the voter's policy in Go and JavaScript, the page and `quorumglass vote`.

**Found and mended.** [A ticket shown after the seal](ticket-shown-after-the-seal.md) and [a liar's reason](liars-reason-given-to-a-voter.md), both from the outside check; [an early restart with no warning](early-restart-and-no-warning.md);
[junk tickets](junk-tickets.md); [needless uploads](late-ballot-uploaded-everywhere.md); [one gateway as two witnesses](module-counted-one-gateway-twice.md).

**Open then,** and since taken up. [The seal is overdue](seal-overdue-for-tickets.md) with a gateway down and a long window. A voter who leaves before the receipt, or who needs longer to reach a second gateway than the seal waits, can be lost; the result warns.

**Held.**
- The page asks the voter to stay until the receipt, in all six languages.
- A ticket names the network, the request and the whole ballot, and is signed only for one that came in time or showed a ticket. It lets in nothing that its signer could not.
- A replica that skips the wait must still show a lapse or a late start, and either warns. So does a ballot that is lost at a gateway which had released the poll, unless the first gateway lied in its release: that is still silent, as before.
- With a gateway down or restarted, whoever has a ticket can hold a seal for a minute, or ¾ G. That is less than a lying gateway can.

**Changed tests.**
- The two that demanded no warning now demand one: stricter. I turned a third, of an early restart.
- The two of `holds` fix a later instant just as exactly. They use a window of 60 s, and so hid the overdue seal.
- The checker's rule on who is owed is stricter, and falls back to the old one for a gateway that betrays. Its split test keeps both edges.
- The simulation's two checks are narrower only for ballots that came by a ticket, and it now demands a warning for every loss. The re-aimed mutants break the same conditions.
- `LosesItsLine` demands counts where it demanded a warning, but with a wait of 10 s; only the simulation and the outside check try 2.8 s. `DiedWithItsLine` now forces the loss: stricter.
- `VoterWhoWasInLine`, `PollIsOld` and the slow link's assert what they did. The last passed once with `HEAVY=1`.

**Flakiness.** The gateway's six process tests of this passed in three copies at once on three crowded cores.

**Not tried.** A rush after these changes; gateways or replicas of version 2 beside new ones; the mutants; an early restart on real processes.
