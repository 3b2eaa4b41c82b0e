# The draw and its randomness

Figures were measured on a shared 32-core Xeon.

## A draw that costs nothing per operator

The plain draw walks the registry once for each seat: 100,000 steps for 10 seats among 10,000, in the
goroutine that applies entries. Drawing again whenever a seat repeats is cheap, but has no bound when
one operator holds nearly all the stake. We keep the running sums of stake once for each registry,
draw a ticket among those that remain, step it over the few operators already seated, and search. A
whole draw entry, with the job's digest, takes 21 µs. A property test holds it to the plain draw, seat for seat.

## Would the test see a bias?

It makes 200,000 draws of 3 from 6, and counts the 120 ordered committees, since counting seats alone
could miss a bias in who sits with whom. A fair draw has χ² under 172 in 999 runs of 1,000.

| Draw | χ² |
|---|---|
| ours | 92 |
| one stake counts 5% more | 302 |
| one draw in ten is made again if it lacks a favourite | 605 |
| stake ignored | 484,770 |

## One signature, but several encodings

BLS was chosen because a message has one signature. But the draw hashes the signature's *bytes*, and
the library also decodes the uncompressed form of the same point. A relay could then have offered two
committees. The verifier insists on the compressed length.

Signing takes 0.5 ms and verifying 2.5 ms (`go test ./internal/protocol/beacon -bench .`), so neither is done
while applying entries. The pairing library is in a package of its own, so that the voting page need not carry it.

## drand

- drand's client library was not used. Fetching a round is one GET, and checking it one call to the
  BLS library that we have already. The daemon is only a test tool, with a module file of its own.
- All relays are asked at once, and jobs that need the same round share one fetch. With a fake clock,
  300 jobs asked the good relay once, while another relay hung.
- The wait for a round goes by ledger time. By its own clock, a leader that is an hour slow would
  sit out every draw window.
- There is no fallback on the ledger's beacon. Whoever could block the relays could choose between
  two committees.
- A wrong guess: that one drand node makes a chain. Its key generation stopped with "gossip recipients
  was empty", so `make test-drand` runs two. There, with a period of 1 s, the committee was drawn 12 and
  19 ms after its round was due (one run of each scheme).
- The public chain was never contacted. Its round 1000 is a fixed test vector.
