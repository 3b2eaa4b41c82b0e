# The first outside check of the fixes

Made with [the outside check](../docs/blackbox.md), by somebody who wrote none of the product, on eight cores of a shared virtual machine of 32. Runs marked * had three cores, among other work.

## What changed in the checker

Where the protocol changed on purpose, it follows. Its 36 planted lies are still caught, and seven new ones.

- **A request may be refused as `InvalidJob` within 10 s of its close,** and not only after it. That is the new rule that a poll lasts `min-window`. The refusal must still be the same at every node, and cost nothing.
  It is a cost: a fault of 2.6 s now sinks a request that is made 12 s before its close.
- **A gateway's refusal of a write must have Q signatures,** which the checker verifies itself. A replica's refusal is still held to be lasting, signed or not, which is stricter than the protocol.
- **Writes now expire on their way, and are sent again afterwards.** `Expired` is right only if the write had expired and the log lacks it. One that was made must get its outcome.
- **A voter who is told `Unavailable` sends again, with their tickets,** within the same 90 s as before. No excuse was added for tickets, or for a replica that is astray: its `Unavailable` was always allowed, and a stale answer never.

New are a lying gateway, syncs that hang or fail, power cuts, wrong clocks, floods, killed commands, an upgrade and a change of settings under kills, and voters that are slow to open a poll.
On version 2.0 (0762436, seed 0)* the hung leader shows P4, P5 and P17, killed commands P43, expired writes P23 and P25, and the liar P27. The other new faults have not been shown to catch a known bug.

## Every run

| Build | Seed | What | Result |
|---|--:|---|---|
| c81f8ff | 270105 | the 19 runs of the checker as it was: 482 polls, 21,582 ballots, 89 faults | P34 in `short-3`; P25 four times, all the rule of `min-window` |
| c81f8ff | 0 | three calm runs, one with a liar* | passed |
| c81f8ff | 0 | power cuts, a hung leader, failing syncs* | P4 (3 below); P25, the same rule |
| 2179997 | 4101 | `clocks`* | P44: a secret was kept after a clock had been behind for a second. Mended in 72e39a0 |
| 6092dee | 88231 | `syncs`, `power`, `liar`, `gateway-mix`, `floods`: 171 polls | passed |
| 6092dee | 5521, 9013 | a liar among three gateways; a mix of 23 faults* | passed |
| 6092dee | 771 | an upgrade* | P25 four times, all from nodes of version 2.0. Transfers now get a long life until those are gone |
| 6092dee | 772 | a liar among two gateways* | P19 (2 below); P27, `settings show` gave old settings, since mended; P11, before voters sent again |
| 2179997 | 773 | wrong clocks at `transfer`* | passed |
| 74bcc5c | 61407, 61409 | a mix of 30 faults; an upgrade | passed |
| 74bcc5c | 61408 | a mix of 27 faults, most at gateways | P10: 45 ballots with tickets were lost, since voters who had been slow to open the poll showed them after the seal. Mended in 836a344 |
| 74bcc5c | 0 | `hung-leader` | P4 (3) |
| 74bcc5c | 31, 61410 | an old disk and failing syncs; 25 faults at the close* | passed |
| 74bcc5c | 0 | `slow-open`, and the same with no delay* | P10 as above; passed |
| 2fded9e | 130127 | the whole script, while the full CI held the machine at a load of 130 | 793 polls, 39,981 ballots, 162 faults. Of 30 runs, 22 passed. Failed: `gateway` (5), `hung-leader` (1, 3), `disks`, `syncs` and `power` (6; `syncs` also 3), `clocks` (4), `short-3` (7), and `liar-of-two` (2, 21 times, before its fix) |
| da4273a | 0, 13772, 0 | `slow-open`; a liar among two; `hung-leader`* | passed; P19 (2); P4 (3) |

## What stands

1. **P17: a leader whose disk hangs at a close can lose ballots.** Work that it has in hand waits 5 s, though the others commit meanwhile. With a decryption window of 10 s that is all of G:
   two voters, in line at two sound gateways, were not counted. The result warned of it. Seen once, in `hung-leader`.
2. **P19, P41: with two gateways, the liar's reason can reach the voter.** After the fix in 836a344, a revoked pass was still refused as `OverWeight`, once in 519 ballots. `liar-of-two`.
3. **P4: the same hang makes the seal 5 s late.** In every run of `hung-leader`. No poll failed for it.
4. **P20: a ballot that was sent 131 ms after the close was counted,** while a gateway restarted with its clock 5 s behind. It probably stamps arrivals by its own clock until it knows ledger time. Seen once, in `clocks`.
5. **P10: a paused gateway said "in line" on waking, after the seal,** and then `NotCounted`. It was probably paused between deciding and writing. One ballot, in `gateway`.
6. **P5: after replicas restart, seals and failures came 2.2 to 4.5 s after the quorum,** where 2 s is promised. In `disks`, `syncs` and `power`, only under the CI's load.
7. **P34: three replicas stop if one restarts while another is down.** `short-3`; a [known issue](../docs/known-issues.md).

Excused, and so not in the table: ballots in line during an outage that outlasts the seal (464 in the first run), and those lost under starvation (`-strict` shows P10 in `starve`).
Three audits of polls of 3 of 5 said "unavailable" once the checker had wiped three members.

## The promises

| | |
|---|---|
| Broken | P4 (only the seal's delay), P5, P10, P17, P19, P20, P34, P41 |
| Held | P1, P2, P6 to P9, P11, P12, P14 to P16, P18, P21 to P33, P35 to P40 |
| Held in the part that is checked | P3 (no attack), P13 (44 polls, not 300), P42 (one stranger), P43 (not the console or mail), P44 |
| Not checked | a lying replica or committee (P3, P41); the console, the pages and the JavaScript module |
