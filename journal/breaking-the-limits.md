# Breaking the limits

Somebody who had written none of it read [the table](../docs/limits.md) and the code behind it, and tried what looked weak. This was one short
session, mostly reading. The trials were on a devnet with two gateways and five operators, on a crowded machine, so the figures are rough.

## Broken, and mended

**An organiser could shut every voter of every poll out of the network's gateways.** "No poll may have more than it leaves to the others" halves
the room with each poll, so sixteen polls take all 32,768 places. A late ballot needs no sound proof and waits for the seal, and the organiser's own
gateway can put that off for five minutes by calling `KeepHolds` and never releasing. So it took sixteen polls' charges, and no stake.
Tried with `--line 16`, five closed polls and a gateway's key that only called: a voter of a sixth poll got `Overloaded` at each of three tries.
Late ballots then got no place once the line was half full, which for a lone poll changed nothing. The same trial then gave a receipt.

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
Since then, polls that fewer than half their members can stop share half the line. So this attack now squeezes only polls of that kind, and not those with the default threshold.

## Left alone at first, and mended since

| What was found | How | What was done | Test |
|---|---|---|---|
| Refused writes were free, and went through raft | an account with one coin sent 800 transfers of five in 0.6 s: 855 revisions, no charge | they are rationed by signer. A charge would not do, since the cheapest come from empty accounts | `ledger.TestWritesThatComeToNothingAreRationed` |
| A revocation's leaf kept the list as it was signed | one number named 1,000 times: 3,552 bytes, against 517 | half of a list must be new | `rules.TestScenarios/clashes.txt` |
| A request that waited for a receipt was charged 16 KiB | 10,000 of them took about 26 KB each | 32 KiB and its headers, from a budget that follows the line | `gateway.TestRequestsThatWaitForReceiptsFitInAGibibyte` |
| False releases and false proofs were checked however often they came | by reading | rationed by signer; a true release is checked once | `ledger.TestAGatewayWhoseReleasesAreFalseMustWait`, `TestAMemberWhoseProofsFailMustWait` |
| Polls' dead gateways could delay other polls' lapses | by reading | 256 at a tick, in an order that replicas share | `holds.TestManyDeadGatewaysDelayNoOtherPoll` |
| Whoever sent a counted ballot again was taken for a voter | by reading | not once the gateway knows that it was counted | `line.TestACountedBallotThatIsSentAgainIsNoVoter` |
| Accounts had no bound | by reading | a new one's charge doubles with every 262,144 | `rules.TestOpeningAccountsGrowsDearer` |
| Ballots that waited for a poll's look-up were not shared by caller | by reading | they stay in the budget for uploads | `gateway.TestBallotsThatWaitForAPollAreSharedByCaller` |
| One replica's word dropped a lane | by reading | only proof does, or the poll's last time | `line.TestOneReplicasWordDropsNoLane` |

[What is still left](../docs/limits.md#what-is-left) is in the manual.

## A second reading

Somebody who had written none of those mends read them in turn.

**Keeping half the line from stalled polls had made one attack cheaper.** Late ballots and fragile polls' ballots shared that half, but only the latter were held to a share of it.
So one poll's late ballots, which need no seat and no sound proof, took all 16,384 places for as long as its own gateway put off the seal. A poll of 7 in 11 then got no place at all,
where before the mend it would have had 8,192. Nor did anybody who sent a counted ballot again for its receipt. Found by reading, and shown in a unit test.
Late ballots now have a quarter of the line, shared among polls like the rest. The price is that a lone poll has 4,096 such places at a gateway, and not 16,384.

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

## Watches that nobody reads

The last independent check opened 60 detailed watches at one gateway, with no key, and read none. An honest watch there was then silent for 53.7 s. A gateway relays all watches over one
connection to a replica, and what it had not read for those filled that connection's window. Voters and tallies were untouched, but results were shown late.

| Option | |
|---|---|
| A much wider window | it ended the silence, which proved the cause; but nobody is charged for that memory |
| End a watch whose reader blocks it for a second | a phone on 3G would be ended too, and an attacker could have that second again and again |
| **Always read from the replica, and charge what waits to its reader** | chosen. The budget evicts whoever holds most, and no timer is needed |
