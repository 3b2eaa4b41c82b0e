# Wide ballots, ranked ballots, rolls and changed votes

Version 2 could not fill seats by transferable vote, take a real survey or a large budget, use one link for several polls, or let a voter change a vote.
Its ballot had 256 slots, each group took a block of them, and a pass named one poll. [The page](../docs/cryptography-3-ballots.md) has what we built.

The design had three readings by models, a proposal and two reviews, each with a prototype. Figures are the prototypes' until "What building it changed".
They are *measured* unless called computed or reasoned. The times are from one crowded core, so trust the ratios.

## More slots

The ciphertext had 2,048 coefficients all along, and we sent 256. Using the rest takes two more rows in the short proof's table.

| Poll | Slots | KB | Make | Verify the proof |
|---|--:|--:|--:|--:|
| 16 options | 16 | 33.6 | 1× | 1× |
| a budget over 150 projects | 300 | 45.4 | 1.6× | 1.9× |
| 60 scales of 7 | 420 | 46.7 | 1.7× | 1.5× |
| a pairwise ranking of 30, with ties | 870 | 58.4 | 6.1× | 13× |
| 2,048 options | 2,048 | 85.4 | 3.8× | 4.8× |

We stopped there. 4,096 slots would take 665 KB as sixteen keys, 145 as two ciphertexts and 128 as two keys with one c1, all computed, or 145 in a ring of degree 4,096. If more is ever needed, take the larger ring.

Width costs about 2 bits by our estimate of the noisy hints: core-SVP falls from 101.0 to 99.2 at t = 32. But the fallback is gone. With exact hints, 256 slots leave 83 bits, 1,024 leave 34, and 2,048 none.
**The first reading missed what that does to a fork.** The second decrypted 2,048 slots twice, solved for the key in 5 s, and read 200 of 200 ballots. Hence the refusal above 256 slots where one replica can fork.

We found no way to a much smaller ballot:

| Option | Ballot, KB | Why not |
|---|--:|---|
| degree 1,536, q of 38 bits | 25.1, computed | a new ring and field, and a second set of kernels beside the old |
| degree 2,048, q of 45 bits | 30.9, computed | a new field, and the dealing's bounds fail |
| degree 4,096 | 53.4 | far stronger, at 256 bits, but 1.7 times the verifying. Left for later |
| LNP22 or LaZer | a proof of 21 to 27, reasoned | no smaller than ours, and seconds to make |
| LaBRADOR | a proof of about 50, as published | larger |
| VOLE-in-the-head | 14 for the masked witness alone, reasoned | verifying costs as much as proving |
| designated verifiers | | the audit would not hold against a corrupt committee |

A block for each group cannot hold a survey of 297 counters and 16 groups. So a ballot has one block, and each group has its own sum. All 5,049 counts of 5,836 real respondents came out exactly, from ballots of 51.7 KB.

## Rankings

| Way | Cost, computed | Verdict |
|---|---|---|
| A counter for each ranking | 205 for 5 candidates, 6 million for 10 | too narrow |
| A counter for each candidate and the set above them | 1,024 for 8 candidates, 5,120 for 10 | shows less, but cannot count the Scottish rule |
| A decryption for each round | a stage for each round | no |
| A lattice mix | six mixers in turn; 470 MB for 5,000 voters | new stages after the close |
| A Bloom table | 170 voters in 1,017 slots | loses an honest ballot in 0.1% of trials, and in 88% if 40 voters choose their cells |
| **Power sums** | 3 slots a voter | no voter can spoil another's ballot, and there is no new stage |

The short proof already tests z³ − z, so cubes tie the powers together with a few lines and no new assumption. Two slots a power would leave β at 2^21, where 2^27 is needed, so each takes three.

Precincts went through three designs. In log order, accomplices could surround a voter. By voter number, the registrar could, once for every poll of a roll. [Dealt at the seal](disclosure.md), they hold at most 199, and the ballot fell from 61 KB to 52.

Two faults of the first prototype shaped the code. Its reader hung on a false sum, so ours first takes the part of the polynomial that splits. And it held longer rankings in F_q[θ]/(θ^e − 5), which is no field at e = 5 or 7.
Two elements also took 85 KB and seven times the verifying. So a ranking is one element, and there are no write-ins.

## Changing a vote

The registrar makes every pass. If a pass authorised a change, it could overwrite every vote, or all but one and read that one. So a change needs a code from the voter's device.
Helios takes the last ballot to arrive and Snapshot the latest signed time. We name the parent, so a ballot that a gateway withheld cannot undo a newer one.
A model with every gateway, the registrar and t − 1 members hostile found no attack in 551,419 states, and found one whenever any of its 21 checks was removed.

That design subtracted the old ciphertext from a running sum, and so asked where to get it. The ledger would have kept 658 MB a poll, members' pieces took up to 2.1 MB, and the voter's device 13 KB more upload, all computed.
A seed derived from the pass let anyone with the link read 100 votes of 100. Boxes now add up each voter's last ballot, so a change carries only 359 bytes of its parent.

A dishonest page can pass every challenge, cast honestly, and change the vote later. Only a check after the seal catches that, so changes are off by default.

Rolls opened one more hole, which the third reading found. A signature named its poll only through the pass, so anyone could have replayed a stub in another poll of the roll. The header now holds the job digest.

## What building it changed

None of these has had a second reader.

- **Small polls have fewer powers.** The design fixed 201, which is 603 slots. The toy profile has only 256, so no test network could have run a ranked poll. No precinct is larger than B, so m follows from B.
  The cubes are a prefix of the same list. A ballot for 30 voters has 36.7 KB in place of 52.0.
- **An abstention gates every limit.** The design had only "exactly j, or abstain". Writing each range as f + slack = max·a serves any min, and caps and categories, with no more forms. At a = 1 it is version 2's rule, so there is one builder.
- **A parent leaves out its own parent.** Otherwise the 255th change would carry 92 KB of stubs. The digest takes the parent only through the header, so the short stub still gives it.
  That alone would let damage to the carried parent go unseen by a store that checks digests. So bytes whose parent does not match are hashed under another label.
- **The number of cubes is absorbed only if there are some.** One engine then serves both versions, and they differ only by their tables.
- **An optional pick counts those who picked something.** With a min of 0, a blank could otherwise be sent either as an answer or as an abstention.

Routed questions stay out. One shown to a single group makes everyone's count that group's count, even when the group is withheld.

## What it costs

Every target was met: 33.7, 51.6, 85.8 and 52.3 KB against 34, 53, 87 and 53; the widest ballot at 3.2 times a plain one's verifying, against 5; and 20,000 rankings found in 0.96 s, against 1.5.

The header grew by 109 bytes, and the ciphertext is now hashed once where it was hashed twice. We expected a small net gain, and could not see one.
These are 40 runs of 300 ballots each, in turn on one core of a busy machine:

| Verify a ballot of 16 options, µs | Best | Median | Worst |
|---|--:|--:|--:|
| version 2.1 (9bda0fe7) | 239 | 318 | 396 |
| this code, a version 2 ballot | 229 | 325 | 381 |
| this code, a version 3 ballot | 241 | 312 | 382 |

The prototype saved 13% by that change together with another, which we did not make: each ρ fills 1 KB of stream to use 24 bytes. Verifying ballots together gains only on their signatures, since each has its own challenges and columns.

A refusal got dearer. Finding what would fit admits a job many times over, and a job may now have eight times the slots. The worst that we tried takes 19 ms, against 1.8 in version 2.

## Keeping version 2

We believed that the recorded ballots took every row of the short proof's table. They took two of three: the widest had W = 2,894. So ending the third row at 6,144 would have broken old archives with every test green.
Version 2 keeps its own table, and its largest ballot is now recorded. The code of 9bda0fe7 makes the same bytes.

On 200,000 random requests, of which 23,528 were admitted, that code and this gave the same parameters and the same words of refusal.
