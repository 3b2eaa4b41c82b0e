# What members and boxes pay for a close

## The problem

[`noon` and `rush`](the-cost-of-a-close.md) fill one machine with operators and boxes. One run seemed to show 76 ms of operators' CPU for a poll's close, and 32 of boxes', where the proofs need a third of that. The aim was to halve both.
**That aim is missed. The close gained 1% or less,** and this entry has the measurements that say why.

## Where the time goes

`perf` sampled every process, from the closing time to the last checked result, at fa715753. There were 200 polls of 6 of 10 at the standard profile, 200 operators, and three replicas with their boxes inside, on twelve cores with AVX-512 and a real disk.

| Operators, ms a poll | 13.8 | The least |
|---|--:|---|
| Finishing shares, and reading totals | 4.2 | 0.37 for each of six to eight, as in a benchmark. The rest is cold caches |
| Recording the answer: two files, each opened, written and synced | 1.8 | the same, unless one copy of a secret may lack the record |
| Hearing of the total and the end, with their proofs | 2.1 | |
| Connect, HTTP/2, TLS and sockets | 3.0 | about 1 for the bytes alone, by estimate |
| Hashing and signing the write | 0.8 | |
| Waking, growing stacks and collecting | 1.5 | |

| Replicas and their boxes, ms a poll | 21.1 |
|---|--:|
| Checking shares at two boxes, with their hashes and signatures | 4.8 |
| HTTP/2, TLS and sockets, for every caller | 5.2 |
| The ledger's own work, its database and its watches | 5.6 |
| Following the log; storing shares; making totals | 0.5 each |
| Collecting, waking and growing stacks | 2.1 |

With two shards of boxes apart at 3 of 4, the boxes took 20.5 ms: 6.5 for checks, about 7 for the transport, 1.9 to follow the log, and 0.8 for totals. A poll's whole life took 296 ms of operators and 253 of replicas in the first network, and 291, 196 and 117 for operators, boxes and replicas in the second.

**There was no hidden two thirds.** No close had a handshake to speak of, and page faults were 0.8 ms at operators and 0.6 at replicas. No function outside the proofs had 4%. Two things make the same close look several times dearer.

- **Shares that are not prepared.** Each then costs 5.5 ms more, which is 33 a poll. Members put preparing off while dealings are starved or the ledger is swamped, so a run whose keys end just before its close measures that. With 10 s between the last request and the close, it was 5 ms of the operators' 19.
- **A crowded host.** One build's operators took 14, 20 and 31 ms in three runs within five minutes. With 50 polls on 330 operators, each at its first close, on two shared cores, they took 54.

## Each change

| Change | Its own gain |
|---|---|
| Members and carriers send a piece's bytes from where they lie | **None could be seen** in one pair: operators 14.3 and 14.4 ms, replicas 19.7 and 19.6, and within 1% for the whole life. By a profile it is 0.2 ms of a close, and it allocates 2.5 MB less a poll for each copy of its work |
| The prover multiplies on fewer points | Below. About 0.2 ms of a close and 6 ms of a life, by those figures. It was not timed on real nodes |

### Fewer points

The prover finds two products by their values, on blocks of L points. With b blinding coefficients in a row, one has 2L + b − 1 coefficients and the other 2L + 3b − 2. Each took three whole blocks, though b is 84 for a dealing, whose L is 1,024.
The last block is now cut to the least power of two that will do, and no fewer than 128 points.

**Why it is the same polynomial.** Let y = x^L, which is constant on each block, and let V(y) be zero on just the whole blocks. Their values give the product modulo V, as before. What is left is V(y)·T(x), where T has no more coefficients than the short run has points.
On that run V is a constant, and not zero, so one small transform gives T.

**Why it is safe.** The verifier, the transcript and the randomness are untouched, so an honest proof has the same bytes. `TestPinnedProofs` still passes, and with fixed randomness the old and new provers gave the same proof for all twelve rows of the table, whole and prepared.
The new steps are the old kernels, on lengths that follow from the public shape. All their vectors are in the scratch that is wiped. A witness that is not of trits gives other bytes than before, and is refused as before.

| Medians of 64, in turns, on crowded cores; ms | With AVX-512 | With AVX2 |
|---|--:|--:|
| A dealing at 6 of 10 | 8.76 to 8.14 | 16.3 to 15.1 |
| Finishing a share | 0.44 to 0.42 | 0.84 to 0.77 |
| Preparing one | 5.16 to 5.30 | 11.2 to 10.9 |

The quickest of the 64 showed a gain only with AVX2, for dealings and preparing. A dealing also touches about 0.5 MB less.

## The cryptography's roofline

| With AVX-512 | In a benchmark | What the format fixes |
|---|--:|---|
| Checking a share | 0.16 ms | 18 transforms of 2,048, and 49 KB to hash. The largest kernel has a tenth |
| Finishing one | 0.37 | about 38 such transforms, 0.9 million products for the opened columns, and 1,024 hashes of nonces |
| Preparing one | 4.3 | 180,000 blocks of SHA-256, which take 2.1 ms on sixteen lanes, and some 4,900 transforms of 256, which take 1.2 |

So halving any of them takes another proof.

## Tried or weighed, and not kept

| | Gain | Why not |
|---|---|---|
| A build guided by a profile, which was of replicas making keys | Two pairs: operators' close 7 and 8% less, replicas' 12 and 0%, and the whole life 1 to 3% | A build from cold took five minutes of CPU, which every platform, `go install` and CI would pay, and the profile ages. It is the cheapest gain left |
| An answer is recorded in one file | 0.9 ms, by the profile | Either the other secret could answer a second total, or damage to one file would cost the seat |
| Transforms skip the layers that a short input makes trivial | 6% of a check, by count | More tables, in a process whose caches are cold |
| A box holds back its window updates, each of which can wake a member | up to 0.1 ms a share, by estimate | Beneath TLS they cannot be told from a short reply |
| Raw frames in place of Connect | [6 ms of 31, in a model](work-at-the-boxes.md) | A second path, with its own limits and hedging |
