# A link that was full of members' pictures lost voters, and the result was clean

**Found by** an independent test of version 4.1 at its limits, on real processes with shaped links.

**Showed.** An election had 868 KB of details. Two gateways had 25 Mbit/s each, and six members came each second. 61 of 150 were told `TooLate`, having begun up to 17 s early. No result warned. So it went with 100 Mbit/s and 26 a second.

**Cause.** A voter can send no stub before they have the details. Knocks and beats are small, and pass a full link a tenth of a second late.

**Fix.** The result warns, and the gateway's log says why. Once it has sent 4 MiB of details, a gateway times its own traffic to the replicas in the last 6 s before their close. Either sign, at more replicas than may be faulty, is a missed look-up of that roll:

- eight dials in a second all take 20 ms longer than in a quiet time, by the kernel's clock;
- a transfer of up to 240 KiB is too slow to bring a voter their details within W.

| Option | Verdict |
|---|---|
| Count replies that are long unacknowledged | A stranger can withhold acknowledgements, and a proxy hides them |
| Only the transfer | Tried. Behind one queue it took 0.3 s on its old connection, while voters' new ones took 15 s. It stays for links that give each connection a turn, where no dial waits |
| Time dials in the process, and excuse its own lag | Tried. On crowded processors the excuse hid the queue |
| Send a stub before the pictures | It would save these voters. But one hash covers the pictures and the rest, so it needs a new format of details |

**Cost.** With four keepers, up to 480 KiB and 32 dials a second for those 6 s. While large details are open, 32 dials a minute. A result can warn though every voter got through, if the link to the keepers was full at its close.

**Left.** Those voters are still late. Nothing shows a link that only voters cross, as when the keepers are on a private network, or one that drops packets and keeps no queue. The second sign has been tried only on the simulated network.

**Test.** `TestSlowDetailsWarnOnlyIfTheGatewaysLinkIsFull`. What is left has `TestBugPicturesThatFillALinkMakeTimelyMembersLate` and `TestBugAFullLinkThatOnlyVotersCrossLeavesNoWarning`.
