# An adversarial review of the cryptography

The design, a paper from before the code that [docs/cryptography.md](../docs/cryptography.md) has replaced, says that no constant or ordering may change without a review. This is that review, of the code as first
built. The reviewer wrote none of it, but is part of the project and spent under an hour: **it is not an audit.**

The scheme and the proof engine match the design, and no forgery or second decryption was found. All seven flaws
were in what surrounds them. The worst let a stranger cast a voter's test ballot.

## What was checked, and how

**Read line by line against the design:** `field` with its assembly, `batchhash`, `chain`, `proof`, `bfv`, `ballot`,
`sortition`, `beacon`, `poll`, `evidence`, `job`, `transport`, `write`, `audit` and `client`. Of the nodes, only the paths that
handle secrets or verdicts: the operator's dealing, share, certifying and key ring; the ledger's verifying, submitting and
drawing; the gateway's casting and certifying. Not read: replication (but for who may call it), the erasure code, the web pages.

Four throwaway checks followed. None is in the repository.

| Check | Outcome |
|---|---|
| A second verifier, in Python with plain integers and no NTT. It gets v(ζ) by the barycentric formula, and works out a, g, β, the job digest and the three transposes for itself. It was written after reading the Go, so it is independent in its arithmetic and not in its author. | Accepts the recorded dealings, ballot and share of both profiles. They use four of the table's five rows; the largest standard row was only read. It also reproduces the table of admitted weights. |
| The assembly against the portable code and `math/big`, on unaligned vectors of values near 0, q and powers of two: 60,000 rounds of eight kernels, some in place; sums of 1,024 rows and of 2,047 to 2,049 columns of q − 1; an element ≥ q at every position of a packed or sampled vector; NTTs of every size whose inputs, and whose outputs, are such values. | No difference. |
| 381 changes to an archive's record, one nested field at a time (cleared, doubled, cut short, made huge), with and without the log's key to sign them, at both depths. | No panic. No unsigned change passes a full audit. The signed ones that pass touch only times, addresses, epochs, the publisher, and the hash by which an operator key is fetched (its digest is what is checked). |
| The recorded polls with `GODEBUG=cpu.avx512f=off` and with `-tags purego`. | They verify alike. |

The assembly's bounds were also redone by hand. A Shoup remainder is below 1.51q, and so fits 52 bits. Sixteen layers move a
value by less than 25q, against a bias of 32q, and it stays below 2^60. 2,048 low halves and their fold stay below 2^64.
Tails are masked, and the only branches are on lengths and on whether a random word was thrown away.

## What was found

Each was shown by a failing test before it was fixed. [bugs.md](bugs.md) names the tests.

1. **A challenged ballot could be cast.** The challenge file held the ballot with its signature. The page tells voters that they
   may test with any answers, and the first ballot counts, so the checking device could make the test their vote. The device
   that made the ballot refused to cast it, which protected nothing.
   - Just dropping the signature fails: the voter must compare the digest that they saw before the challenge, and it covers the signature.
   - Leaving the signature out of the digest fails too: a gateway could then serve an auditor a ballot with the right digest and a
     broken signature, and frame the committee.
   - So the digest now absorbs the signature's hash, and a challenge carries that hash. **This changed every ballot digest.**
2. **One gateway could hang an observer for good**, even beside an honest one, by announcing a share that does not exist.
3. **One watch update could crash** a client that followed all polls.
4. **A lone gateway could make a quick audit blame honest members**, with false slices.
5. **An audit passed an archive whose batch numbers had a gap**, which only a corrupt ledger can make.
6. **An erased epoch key stayed in memory**, as did the buffers that it was read and written through.
7. **Printing a `client.Ballot` showed the vote.**

Four things that SECURITY.md left out or overstated were corrected. `vote --challenge` tells the device in advance, so it catches no
deliberate cheat. One lying replica is enough. An audit takes the registry and the members' keys from the log. A requester can
pay to be drawn again.

Unused API went too. `OpenSlice`, `KeyShare.Decrypt` and `Interpolate` mattered: they let any package decrypt with no
proof and no limit of one. `DealingDigest` named dealings in a way that the log does not.

## Departures from the design

| The design | As built | Verdict |
|---|---|---|
| Secret randomness comes from the operating system | 32 bytes from it seed ChaCha8 | Sound, and one more assumption. A stream is never used twice. |
| An operator's z and f, and a voter's u, e1 and e0, are drawn | They are derived from a seed, with the network or the job and key | Sound. Each ballot gets a fresh seed. |
| A trit is uniform | 20 come from one value below 3^20, by rejection | Exactly uniform. |
| The job digest absorbs the questions | Their number comes first; the unique id is the request's digest | Stronger: it binds the texts and the registrar too. |
| A member signs a label, the digests and the sum | It signs a label and one digest of those | The same. |
| Each message is sent and absorbed | All σ, all F, all values at ζ and all f are one packed field each; so are the opened columns on the wire | Unambiguous, as the table fixes each length. |
| The prover works on 4L points outside H | It uses three or four blocks of code points for Q, and H with two blocks for the rest | The same polynomials. |
| The commitment keeps the rows' values | It keeps coefficients, and evaluates the opened columns again | The same proof. |
| The share's witness may be committed early | It is, and an atomic swap spends it | Allowed by the design; a retry commits afresh. |
| The share has the equation 2^25·(y2 − v2) = y3 − v3 | Written as 2^25·x − hi(z, C1) + v3 = C3 | The same. |
| Nothing on two members with one operator key | Allowed | Right. Each slice has its own r, so a copier learns nothing, and refusing would let them sink a job. |
| Nothing on a ballot's digest | See finding 1 | Binding if SHA-256 resists collisions. |

No constant differs: q, the five rows, the tags, the salt, the nonce, the noise bounds and the admission rule are the design's.

## Attacks that failed

- **A second decryption.** There is one call of `Finish`. Its total comes from a pinned replica and must match the digest in the
  closed record, and the share leaves only after that digest is synced into the key's own file. So a restart, or an old data
  folder, repeats the same answer. Registering again needs a higher epoch, and an erased key cannot record an answer.
- **An unverified dealing or share.** One that the ledger skips as no longer needed is answered and never proposed. The key part comes
  from the verified bytes, and only replicas may speak to the replication layer.
- **Replays.** Every signature has its own label. Credentials and writes name the network, certificates the job and key digests, and proofs
  the job, the author's number or credential, and the whole message.
- **Second encodings** of vectors, Merkle paths, passes and beacons. A wrong guess: that a short BLS signature flagged as uncompressed
  would panic the library. This version checks the length first.
- **Steering the draw.** The registry is frozen by the request, the beacon is signed only for an applied request, and changing a key
  or leaving afterward moves no seat.

## What is still assumed

- The engine's soundness argument and the hardness assumptions. They were taken as given; only the code's agreement with them was checked.
- **A ledger that never forks.** The record of answers is a second line of defence and no more: with t − 1 corrupt members, two totals need only two
  different honest ones, and each would answer once. Operators do not verify the dealings behind their slice, or the turnout.
- With drand, that ledger time lags real time by less than one period.
- That an archive holds every acknowledged batch. A corrupt ledger can leave out the last ones, which only their receipts would show.
- That a gateway can stall what has no proof. A refusal waits for a second gateway that may never agree, and ends as Unavailable.
- Constant time, which was read and not measured. Copies of secrets remain in registers, on stacks and in hash states.
- That voters who use the command line look at their genesis file's profile. The page warns of a toy network; `vote` does not.

# A second review: anchors

[Anchors](../audit/version-2.md#anchor) changed the scheme (b585b2f to 1b68cad), so they had a review of their own. Again the
reviewer wrote none of it and spent under an hour: **it is not an audit.** No way was found to have a false share accepted,
to get a true one refused, or to learn more than d_j.

## What was found

1. **The four h's were the same for every network.** Nearly all the cost of an attack on ring-LWE is reducing a lattice that depends
   only on the public polynomial. With g drawn from the network's id, that bought one network. With fixed h's it would have bought
   the anchors, and so the ballots, of all of them, and could have begun before any existed. The 129 bits are the same either way.
   They are now drawn like g (03350c6). Drawing them for each job would gain nothing while g is the network's, and cost 128 KB a job.
   **The reviewer wrote that change**; it touches no equation.
2. **A lying gateway could get an honest one shunned.** An observer took slices from one gateway and anchors from any, and blamed the
   second when they did not match. It cost only time. Such a failure now blames nobody.
3. **Two breaks of the scheme passed the tests of `bfv`**: an opening with no noise, which gives the key share away, and an anchor's
   chain that left out the job and the seat. Neither was in the code. Both now fail a test.

## The argument, redone

| Question | Answer |
|---|---|
| Binding | A nonzero difference within ±2 has a norm of at most (2√N)^N, and q divides that once for each point where it vanishes: 12.7% of the points at `standard`, 9.8% at `toy`. That leaves 44.5N and 46.0N bits against 6.97N for the differences, so 2^(−37N) holds in both. It is statistical, and grinding a network's id cannot dent it. A3 needs 2k ≤ N, which `toy` meets exactly. |
| Hiding | The rewriting with h′ is right. The samples are under h′, h3 and h4, and the last is only cut short: each of its 2k coefficients has noise of its own, from e2_E or e3. Secret and noise are trits, and there are fewer samples than a slice gives, so no instance is weaker than one already assumed. |
| Everything together | d_j gives k exact equations in r and e2. That is harmless: it is a function of x alone, so a reduction that knows x can supply it, and the anchor still looks uniform. The same goes for a plain share after a restart, which has the same d_j, for a second anchor, which has a fresh opening, and for t − 1 other members' keys. Each proof has a commitment of its own, opened once. |
| Composition | The anchor's proof ties an opening to the slice's x, the share's proof ties an opening to d_j, and there is only one opening. Each chain has its own label and absorbs the job, the key, the seat, the slice and A1‖A2‖A3. So a twin with a copied operator key can replay neither. |
| Sizes | An anchor's witness has at most 74,240 trits and an anchored share's 6,656 (`toy`: 10,240 and 1,024). They fit the table at every t and k, and n does not enter. |
| The rules | An anchor needs no total, and both kinds of share pass through the one `Finish` and the one record of answers. The opening is wiped with the witness, and is never written or logged. |

## Attacks on the protocol that failed

- **A share on an unverified anchor.** A replica proposes only an anchor that it has verified; one that the close overtakes is answered
  and not proposed. The record's anchor never changes, a share must name it, and the cache by seat is filled only from the record. So
  a member that races three anchors into three replicas can use only the winner. Clients, pages and audits never call `TrustAnchor`, and
  file each verified anchor under its hash.
- **A gateway's hints**: no anchors, invented ones, other members', or a true share on an invented one. Each costs only time.
- **Anchoring and falling silent.** It works as far as the front of the line, and t − 1 members can take all but three of the t + 2 places
  that honest members fill up to. The spares then go after their delay, as for any silent member; signing many batches already bought the same.
- **Flooding.** The ledger keeps one anchor from a member. It can send bad ones for as long as voting lasts, one at a time to each replica, and each
  costs a check at the lowest priority and a line in the log. That is a longer window than bad dealings have, and is left as it is.

## The rest of what was new

The AVX2 arithmetic's macros, sums and transform passes were read against their stated bounds, as were the scratch pools and the grouped
signature checks. Nothing was found. The recorded polls, anchors included, verify with AVX-512, with AVX2 and in portable code.
**Not read:** the hash kernels' assembly, and the AVX2 kernels for single vectors and unpacking, which only their tests vouch for.

## The tests

Eighteen bugs were planted, one at a time, in the scheme, the rules, the ledger, the operator, the client, the audit's checks and the page's
engine, and the new tests catch seventeen. The other was a client that skips a blob's hash: a spoilt anchor then still fails its proof.

`workloads/anchors.json` restarts 40% of the operators before each of three closes, and kills, wipes and rolls back replicas around the
anchors. Its first run did not count, because the machine was suspended for 19 s. The second, unchanged and with AVX2, broke no promise:
48 of 48 polls completed and passed their audits, and the longest tally wait was 0.37 s.
