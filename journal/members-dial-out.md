# Members dial out

**The problem.** Operators served `Certify` to anybody, at an address of their own choosing. Four faults came of that. A stranger with twelve addresses
declared bodies and sent none, filled each member's budget, and so chose a poll's winner. An operator behind a router looked healthy and could never be
reached. Gateways dialled whatever was registered, private addresses too. And a member that moved was not found for 3 s. Each could be patched; turning the
connection round makes all four impossible. Version 2.1's `docs/streams.md` describes the result.

## Decisions

- **Our own frames, not HTTP/2 turned round.** A prototype had measured a framed stream at 10% less of a ballot's CPU than a call for each batch. Ballots are
  encrypted from where they lie, and read once into a pooled buffer. A stream multiplexer would have given byte streams and a goroutine or two for each idle
  connection, and left the calls, their limits and their order to us anyway.
- **Windows that the caller keeps to.** The receiver could stop reading when it is full, but then it would not see pongs, nor replies to its own calls. It could
  refuse and discard, but that wastes a home link when it is busiest. So the caller waits for room, and a receiver that finds a window overstepped hangs up.
  A call is charged for its largest reply too: my first plan charged only requests, and a gateway that asked for pieces and never read could have held 256 of them.
- **A window for each method, and brief frames first.** Anybody can ask a gateway for ballots. With one queue, pieces on a slow uplink would have held up signatures.
- **Batches in order of arrival.** Members served the poll that closed soonest. With polls' own gateways that is an attack: hold a poll open past its close, and
  its batches always come first.
- **The hello names the address that was dialled.** Anybody may request a poll that lists an honest gateway's key at an address of their own, and forward the
  connections. Pinned TLS succeeds, the newer stream replaces the true one, and then the forwarder stalls it. Found on paper, before it was built.
- **A lobby that evicts, not one that refuses.** Whoever fills a table that refuses keeps it. Members that dial in a rush must not wait for the ledger either, so a
  stream works from its hello, and the ledger's word only makes it safe from eviction. A "no" from the ledger closes nothing, since it is one replica's.
- **One ping a second, for all of a process's links at once.** The kernel's keepalive would be free, but it sees only as far as a proxy, and sends nothing while data
  is unacknowledged, which is when it matters. A stream that has just brought a batch is not pinged.
- **The quota is for each serial and gateway.** It was 24 batches a serial, which a stranger could use up, forcing honest gateways to send ballots one by one.
  Now it is 12 for each of the poll's gateways, and nobody else's batch is stored at all.

## What it costs

On a crowded machine, so take the ratios and not the figures. An operator's CPU is from the kernel's scheduler, averaged over 20 processes and 20 s; an operator on no poll took 150 to 170 µs a second.

| A member, in µs a second | 2 gateways | 8 gateways |
|---|--:|--:|
| on an open poll, 30 s after its last work | 300 | 320 |
| in the minute before the close, pinging | 430 | 630 |
| keeping pieces afterwards | 135 | 138 |

So idle streams cost nothing that shows, and the 1,600 members of a rush ping for about 0.4 of a core with two gateways, against operators on no poll. One process holding both ends of 5,000 streams took
49 KB for each and 1.6 ms a second in all while they were idle, 1.2 ms to open one, and 51 µs for a ping and its pong. A whole `rush`, and 5,000 processes, were not run for this.

## The root of the pieces

Pieces carried no proof, so a reader tried subsets, and that capped the number needed at three: a signer kept a third of each ballot however large t was.
With a root in the certificate the cap goes, and 11 of 20 keep 47 KB of a 33 KB ballot where they would have kept 121. The question was who works the root out.

| | CPU at a signer, for a 33 KB ballot at 6 of 11 | With a lying gateway |
|---|--:|---|
| The gateway sends all the hashes, and each signer checks its own | about 8 µs (reckoned) | Other seats' hashes can be false, so no stand-in's piece would pass. With one lying signer, a false piece passes, and readers need the search again |
| Each signer checks some seats' | no saving: any t - 3 signers must cover every seat between them | |
| Each signer codes and hashes all n pieces, with plain SHA-256 | about 75 µs (reckoned from 1.8 GB/s, measured) | nothing: one honest signer makes the root true |
| **The same, hashed in segments of 2 KiB, sixteen at once** | **34 to 40 µs, measured** | nothing |

Verifying a ballot took 190 µs on the same two cores, on a crowded machine. So the last row costs a signer about a sixth more than the first. I paid that: hand-over
needs every seat's piece to be checkable, and the first row keeps a second way of reading for when the gateway has lied. Homomorphic fingerprints would stop
the lying signer cheaply, but not the false hashes of other seats.

An operator that repairs asks a gateway for its one piece, and checks it against the root. Before, it fetched the whole batch from its peers.
