# Cosigned checkpoints

## The problem

In version 1 every replica held the one key that signed the log. A review's prototype showed what that allowed: with one replica's keys folder and a gateway, votes were
read and dropped, and the voters got receipts that verified. Now a checkpoint needs Q replicas' own signatures. Raft still gives the order.

## The choices

**Which sizes are signed.** Replicas apply entries in different groups, so if each signed wherever it stood they would seldom sign the same size.

| Option | Why not, or why |
|---|---|
| Sign after every entry | 6,000 signatures a second on each replica of a busy ledger, sent to every other (computed) |
| Mark the first entry of each 10 ms of stamps, and let the application ask for one more | needs nothing from the leader, but the application learns that the last entry is unmarked only when it is committed: a whole round trip more (reasoned) |
| A flag that the leader sets in an entry | the prototype's way. It changes the record, and the application must be told of it |
| **Sign at ticks, and have a tick follow every command within 10 ms** | no new format; any engine with blocks has the like. It costs an entry of 25 bytes |

**One key or two.** A replica signs with its identity key. A second would sit in the same folder and be stolen with it. What it signs for TLS, for checkpoints and for attestations begins differently.

**The floor's file** has two slots of one block each, written in turn, so a sync is one `fdatasync` of a block that exists. A rename would take two syncs, a hundred times a second.
A replica proves to itself that its log extends its floor, and does not just compare a stored root: its hashes may have come from a peer's snapshot. On opening it syncs the file once, since
the last process may have died between writing a floor and syncing it, and the new one would sign it at once.

**A replica that lags** can use no checkpoint beyond its own log. If it kept each peer's newest, it would never reach one. So it keeps each peer's *oldest* until it has.

**A failed proof blames nobody.** Two checkpoints of different sizes, and a consistency proof that fails, are only a gateway's lie. So `GetCheckpoint` also gives the root that its log had at the earlier size.
A proof that *holds*, for another root than the signed one, convicts the signers. RFC 6962's proof alone would not do: it leaves that root out when the size is a power of two.

**After a fork a client believes nothing.** Treating the second checkpoint as one gateway's false answer would move on to a gateway that agrees with the first, and the evidence would be lost.
The price is that a long-lived client which saw both sides of a reset must be restarted.

**The cache** of verified checkpoints is keyed by the whole text. Keyed by the head, it would pass a receipt with signatures cut off, which its holder could then show to nobody.
Five signatures take 250 µs, and a checkpoint that was seen before 90 ns.

**The network's id** is the hash of the genesis in RFC 8785's form, with the accounts hashed apart. Version 1 hashed Go's own indented JSON, which no other language writes.

## What it costs

Twenty polls of 6 of 10, 528 ballots, 40 operators, the standard profile, no faults; 310e962 against its parent. The two builds ran side by side, three times, **on a crowded machine** (load 34 to 85 on 32 cores). Medians, in seconds.

| | Receipt | Tally | Replicas' CPU for a poll |
|---|--:|--:|--:|
| 2 of 3, no delay | 0.045 → 0.048 | 0.033 → 0.040 | 0.57 → 0.61 |
| 2 of 3, 80 ms round trips | 0.425 → 0.513 | 0.861 → 0.861 | 0.64 → 0.70 |
| 5 of 7, 80 ms round trips | 0.459 → 0.554 | 0.891 → 0.933 | 1.38 → 1.64 |

So a receipt costs one round trip, and a poll 0.05 CPU-seconds on three replicas and 0.26 on seven, as the prototype had found (0.1 and 0.3). The tally hides its cost here, and not for good reasons:
members did not yet wait for a cosigned seal, and the observer's own request for the proof took longer than the signatures did. Later, with sealing and members that wait for proof, giving
the observer its proof with its watch took the tally at 80 ms from 0.924 to 0.841 s (36dab03 against its parent, measured the same way). What cosigning costs the whole of that path was not measured apart.

## Does the rule hold?

The core's own test shows honest replicas either of two histories, and crashes them. Forks in 100 runs:

| Q of n | With 2Q - n - 1 liars | With one more | With floors that a crash loses |
|---|--:|--:|--:|
| 2 of 3, 4 of 5 | 0 | 54 | 94 |
| 3 of 5, 5 of 7 | 0 | 40 | 78 |

## What we got wrong

- The library for cosignatures brings X.509 and ML-DSA with it, which took the voting page's WebAssembly from 2.32 to 2.54 MB, and past its limit. That build had a verifier of its own until it went.
- Replicas whose floors have split still agree on entries, so they said that they were ready while no proof could be had. Found by reading; now they say why not.
- Several tests compared receipts byte for byte. They compare leaves, as users must.

## Answering is not signing

Ledger time stops while fewer than Q replicas can sign, and at first a leader counted those that answered. A replica whose keys' disk hangs answers. So does one that has copied a long log
and is applying it: on a crowded machine `TestRunbook` showed 40 s in which deadlines ran and no proof came, and in another run such a replica led for 30 s, and two polls were never drawn.

Each now says in its pongs that it cannot sign, after a second of its own running time. The other way was for the leader to watch for checkpoints, which would also catch a liar or split floors. But signatures
are repeated only at ticks, so a leader that stopped ticking for want of one might wait for ever, and in overload it would call slowness an outage. So deadlines still run while floors are split, and while
a replica that is needed applies what it missed in a pause or a partition.
