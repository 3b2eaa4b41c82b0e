# Casting with stubs

**Problem.** From edition 3 a gateway awaits a voter for 3 s after any word from them, and nobody is told "in line". The old policy (440 lines, with knocks, copies and a race of gateways) uploaded the whole ballot to a second gateway to hold its place.
That costs most when gateways have least to spare. [The casting policy](../internal/net/casting/README.md) has the new rule.

**Options.** The figures of the first three rows are from models of the design, and not from nodes.

| Option | Found |
|---|---|
| A ticket from one gateway | One liar then loses a voter. With a second stub, it loses nobody who has an honest ticket and a quick link |
| No repeats | A connection that is reset just before the close loses a voter with a ticket, unwarned |
| Repeat each second, always | A stub costs 200 µs, or 43 if remembered. A rush's backlog cleared 58 s after the close, of 60. With requests held open, in 11–14 s |
| Ask for room before every upload | Two requests and two round trips for every ballot. Not built |
| **Upload at once, and ask for room only before a further upload** | One request far from the close, and three in its last 30 s, counted against real gateways on simulated time |
| Leave out the first gateway's stub near the close | Saves one of the three. But a slow upload is then timely only by the second gateway's ticket, and a poll may have no second. Not built |

**Choices.**

- There is no state for "holding". Each sign of life puts off one timer for that gateway, and when that runs out a stub goes. A gateway that loses its power is so treated like one that has answered.
- A silent upload is not hung up on, since it may only be slow. Stubs to the same gateway tell a slow link from a dead gateway.
- The settings are fetched only once a gateway has disappointed. They need no witness, since they are used only if they are later in the log than the poll's request. Fetching them first would have tripled the usual ballot's requests. The price is a second or two for a voter whose first gateways were all dropped.
- Tickets are not checked. Two liars can fill both places, but any gateway that gave a ticket remembers the voter without it.

**Wrong guesses.** The stories found three.

- After a long hold ended in `room`, the first draft sent a stub beside the upload: one more request for each voter of a backlog.
- It counted a gateway as silent between two stubs, when it had nothing to answer. A slow upload was then left for another, on the same slow link.
- Two gateways that offer room and then drop the upload were expected to cost two uploads and 1.8 s. They cost four and 3.6 s, since one that answers first gets another turn. That is bounded, and was left.

**Not measured:** a real slow link, and a real overload.
