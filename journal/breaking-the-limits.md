# Breaking the limits

Somebody who had written none of it read [the table](../docs/limits.md) and the code behind it, and tried what looked weak. This was one short
session, mostly reading. The trials were on a devnet with two gateways and five operators, on a crowded machine, so the figures are rough.

## Broken, and mended

**An organiser could shut every voter of every poll out of the network's gateways.** "No poll may have more than it leaves to the others" halves
the room with each poll, so sixteen polls take all 32,768 places. A late ballot needs no sound proof and waits for the seal, and the organiser's own
gateway can put that off for five minutes by calling `KeepHolds` and never releasing. So it took sixteen polls' charges, and no stake.
Tried with `--line 16`, five closed polls and a gateway's key that only called: a voter of a sixth poll got `Overloaded` at each of three tries.
Late ballots now get no place once the line is half full, which for a lone poll changes nothing. The same trial then gave a receipt.

**One replica could have a poll cut short.** A gateway did not sign a release once its watch had said that the poll had ended, which is one replica's word.
It went on calling, so it did not lapse either. Found by reading, and shown in a unit test. Now only a proved end spares the release.
The simulation's gateway is a copy of the driver, and has not been changed.

**A poll's own gateway could use up a replica's processors.** One false release, named 256 times, is 21 KB and took 12 ms to check, against 0.5 ms for the call with
one. Holds wait for no turn and a key may send 1,024 a second, which by arithmetic is twelve processors for each of a poll's four keys.
A message that names a poll twice is now refused, in 1 ms. Any stranger with a fresh key could also write a warning to the log with each call (500 of 500); now none.

## Broken, and only made dearer

**Polls that stand still fill the line.** Ballots that came in time stay until the seal, which may be 90 days off. An organiser with one operator can ask for
polls that need all their members, draw until it has a seat, deal, and stop signing. To reproduce: `--line 16`, stop the operators, send eight ballots to each
of five polls; a sixth poll's voter gets `Overloaded`. That trial was before the change, and so short a line is still filled the same way.
The last quarter of the line is now kept for polls with fewer than 32 places, so at the default size it takes about 260 such polls, not 16 (a unit test has 200).
But two of them still hold everybody else to 32 places, which is too few for a rush. The price is that four or more large polls share three quarters of the line.
A cure must either evict from a poll that has had no threshold for long, or keep the line on disk. The first changes a promise.

## Left alone

| What | How we know | What would end it |
|---|---|---|
| Refused writes are free, and go through raft. The bound on remembered answers is no bound on their rate, since the writer picks the expiry | an account with one coin sent 800 transfers of five in 0.6 s: 855 revisions, no leaves, no charge. By reading, a request may have 64 KiB | charge for a refusal that is remembered |
| A revocation's leaf keeps the list as it was signed | one voter number named 1,000 times: a proof of 3,552 bytes, against 517. The charge allows 700 for a voter | refuse a list with repeats, or with numbers that are revoked already |
| A request that waits for a receipt is charged 16 KiB | 10,000 copies of one 33 KB ballot took about 26 KB each, so all 65,536 would take 1.7 GB. One pass is enough | a bound on the requests that wait for one place |
| With 256 polls, a gateway's false releases cost 12 ms a call again | by reading | charge the rate for each signature |
| A replica signs a lapse for each silent gateway at every tick, under the lock that `KeepHolds` needs, and tells only 256, in map order. Many polls with dead gateways of their own that close together could delay other polls' lapses | by reading | sign less often; tell the network's gateways first |
| A member's false proof is checked and logged however often it comes, one at a time for each seat | by reading | a pause for those who are distrusted |
| A counted ballot is public, and whoever sends it again is treated as a voter | by reading | |
| Accounts are in memory, have no bound, and cost two coins each | by reading | a least balance |
| The 2,048 ballots that may wait for a poll to be looked up are not shared by caller | by reading; it matters only while the ledger is slow, and to polls that the gateway has not heard of | make it a budget |
| On a replica's false word that a poll has ended, a gateway still drops its idle lane after 30 s. It fetches the poll again when asked, but has forgotten whom it turned away, and since when it has served | by reading | drop a lane only on proof, or after its last time |

## What held

- We expected each copy of a ballot that waits for a receipt to keep its body, which would have passed `MemoryMax`. By the figure above it does not.
- By reading: a write has one encoding and 64 KiB, so it cannot be padded with unknown fields. A `Keep` is logged once for each keeper. One replica cannot move a gateway's clock.
  We found no input that panics a node, but did no fuzzing.
- **Sealing and clashes**, read against their design. A seal needs a release or Q lapses, dated from the close, for every gateway. Silence starts again after an
  outage. Clashes are worked out by the rules and subtracted once; fresh entries must be at least one, and as many as those skipped or attached; only they are counted;
  the leaf marks the rest. Revoking ends at the close. The audit's part was not read. Lapses stay valid once signed, so a dishonest replica can seal with them
  after the gateway has come back; the design allows that.
- **The election's back-off**, which now starts afresh when a partition ends. The wait cannot fall below `turn`, and the fresh start comes at most once in 5 s,
  so on a link that flaps it still grows to about 745 ms of its 800.

## Not tried

Floods of connections or bytes, which are the siege's; many addresses; the framing and windows of members' streams; a member's quota on disk; the console; the peers' port.
