# Second review: "in line", the naming of voters, and knocks

By somebody who wrote none of it. The first four cures below are the reviewer's own, and nobody else has attacked them.

**Mended.** [A cut-off gateway's voters](cut-off-gateway-names-nobody.md), with rounds that one replica misses; [a gateway that keeps restarting](flapping-gateway-holds-the-seal.md), and with it
most of [the starved replicas' late seal](starved-replicas-seal-late.md); [a saved ballot with no ticket](saved-ballot-needs-the-ledger.md); and [knocks that crowd out the page](knocks-crowd-out-the-page.md).

**Found, and open.** [A ticket that is slow to come](slow-ticket.md).

**Attacked in vain.**
- Rounds that overtake each other, by reading. A name that comes after its refusal can only delay a seal. The reverse takes a voter's second ballot within one round's delay, and leaves the blind wait.
- A roll that grows after its first name: the bitmap is sized by `MaxVoters`, which never changes.
- Knocks at three gateways of version 2.0, with each pair paused in turn: they answer 400, and the votes took 0.9 to 1.8 s. In Chromium, with three of four hung, `TestOutages` passes.
- "In line" said again, by reading: version 2.0's module takes a field that comes twice.
- The outside check's `flap-gateway` passes, as do 4,000 simulated schedules. Of 1,000 harsh ones the sweep stopped at seed 426, where no poll begins; it did so before these changes too.

**Changed tests.**
- The paused gateway's: as strict as any can be. It pauses at the same point, and tries both sides of the limit. A client that ignores the header can still read a 202 after the seal.
- Three instants moved by 0.6 s: exact as before, and within the promised 4 s. The sleep of 16 s: needed, to outlast the 15 s for a named voter.
- `poll.txtar` and `resend.txtar`: together stricter, since "In line" now needs two tickets. The module's mock only gained a ticket. The mutant breaks the same clause.
- The voter's stories: three were added, and no old one's expectations changed. In their world a knock takes as long as a ballot's first answer, so none has a gateway that answers knocks and swallows ballots.
- The reviewer's own, unchecked: `resend.txtar` gets its code 4 with no gateway in reach; `TestARestartedGatewayWaitsForItsVoters` moved to `holds`; a mutant follows its line.

**Not tried.** A rush with names handed on; a real reverse proxy; a rolling upgrade with a replica down near a close.
