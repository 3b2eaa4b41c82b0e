# A second review of the cryptography

One reader, who wrote none of it, had half an hour with the code of version 2. It is not an audit. Below, *read* means reasoned from the code, and *run* means an experiment.

No illegal vote, wrong tally or leak of a key was found. All four flaws lay where two parts meet.

## What did not hold

**1. One total, two sets of withheld groups.** A member recorded only the total's digest as its one answer. We had assumed that the total fixes the turnout, and it does not: a vote whose counters are
all zero has the same ciphertext in every group. Take a minimum of 2, and groups of 1, 2 and 2. Whoever holds passes of the second and third makes two blank ballots from one seed, and a forking ledger counts one in each history.
The totals are equal. One history withholds groups 0 and 2, and the other 0 and 1. Everyone's counts less the two released groups' are the lone voter's ballot.

*Run*, on real processes: two honest members, restarted and made to forget the log that they had seen, gave a share in the second history. It takes a fork, which at 2 of 3 is one replica, and no dishonest member, where SECURITY.md had said that
one must help. A share's attestation left out the withheld groups too, so one could be carried to the history in which it gives wrong counts (*read*).
Both now take `records.Decryption`: the key, the total and the withheld groups. Tests: `TestOneTotalIsNotDecryptedForTwoSetsOfGroups`, which fails without the change, and `TestOneTotalWithOtherGroupsWithheldIsAnotherDecryption`.

**2. Checkpoints had two rules for Ed25519.** The page used the cofactor, and Go, through the cosignature library, did not. The formats said that replicas hand out only signatures that pass both, but a liar
is a replica too. *Run*: with any of the seven points of small order added to R, the page gave a verified receipt, and Go called the same checkpoint forged. So a forking replica could give receipts that
voters accept and that `audit --receipt` cannot hold against it. Reading a checkpoint now follows the network's one rule. Replicas still demand the stricter one of each other, for outside witnesses' sake.
Making the page strict instead would have left two rules in the network. Test: `TestTheAuditTakesEveryCheckpointThatThePageDoes`.

**3. A genesis took keys of small order** for replicas and keepers (*run*). Go would have let anybody cosign for such a replica, and the page would have refused every checkpoint that it signed (*read*). They are now refused.

**4. The module took an array with a hole for a legal answer**, and encrypted a number's least value there (*run*). It now refuses.

## What held

| | How |
|---|---|
| The short proof's three rows | *Run*, in exact fractions. The folds give 150.6, 152.7 and 150.5 bits, the sumcheck 147.1, and the columns with grinding 128.03, 128.35 and 128.42. The first row has nothing to spare. 2 is no cube modulo q |
| Fiat-Shamir | *Read.* Every message is absorbed before the next draw. The statement's chain fixes the rule, slots, key, credential, weight, group and ciphertext. Both λ are drawn, after e |
| Its zero knowledge | *Read.* Given F, each m1 keeps T + 2 free coefficients for T openings. Each data row keeps one, and there are 66 or more in a column. The masks' stream follows from the statement as well as the seed |
| Slots | *Run.* A decoder written from the document alone was exact at 154,068 corners of the noise room, with 1 to 5 slots and totals up to q - 1. The Go decoder was exact at 1,261,458, with up to 6 slots |
| Forged ballots | *Run*, on a toy poll with all seven kinds, groups and a weight. Each of 1,124 entries of the witness was set to 2, -2 and 1/2, and 3,000 votes had bits changed at random. Each was proved with its true z and with one patched into trits: 12,744 proofs, and no illegal vote verified. 17 looked like forgeries at first, wrongly: patching a bit that no counter reads had restored the honest ballot |
| Weights and forms | *Read.* No sum of weights passes 2^57, and no form can wrap. Each kind's forms admit only its answers |
| C2 left out | *Run.* For all 5,356 coalitions of t - 1, at every t and n up to 12, the honest members' masks have full rank on the coalition's other shares. *Read*: a member with a key of its own choosing learns only its own share |
| Go against JavaScript | *Run*, with the existing comparison at 12 times its size: 2,500 random toy polls gave the same ballots and outcomes, and 50,000 answers the same verdicts |
| The portable NTT | *Read*: entries stay below 2^57. *Run*: the short tests of `internal/crypto` pass with AVX off |
| Clashes | *Read.* Only a certified ciphertext is subtracted, once for each skipped entry, even if two passes share it. A replay has no fresh entry, and adds to no minimum |
| Openings | *Read.* Deriving one is sound if the chain is a pseudorandom function: whoever has the epoch key has x anyway, and equal masks imply an equal x. It is safer than a random one, since a crash cannot orphan a logged anchor |
| The beacon and founding | *Read.* Commitments are fixed before any is seen, under the dealer's number, so no key can cancel another. A party deals to one set of cards. The last dealer can abort, and so choose among keys, which says nothing of any beacon. The library refuses short and second encodings |
| One key for everything | *Read.* Every message that a replica's key signs begins with a different label, and TLS is 1.3 only |
| The page's prover | *Read.* It checks the same digests as the Go client, and the pass too. Its seed is the browser's, and its vectors are wiped even on an error |

## Left as it is

- A seed that served two different answers would show their difference, since the encryption's noise does not depend on the answers. Both provers draw a new seed for each ballot. Hashing the answers in would guard against a cloned machine, but changes the format.
- The page is more lenient than Go about signature lines that it passes over (*read*). A gateway can thus give a receipt that the audit calls malformed until the line is deleted.
- The page rounds a scale's total and a ranking's Borda score beyond 2^53: 255 × (2^50 - 1) was one short (*run*).
- A keys folder that is restored from a copy forgets what it has answered. With a fork, that member answers twice. SECURITY.md now says so.
- The group minimum, and not the poll's, is what a censor's accomplices must reach. SECURITY.md says that too.

## Not looked at

The hardness of the lattice problems, and the leak through smudging. The engine of dealings and shares, which the first review covered. The assembly. Timing. The audit's code, and the second verifier.
Snapshots and the reset, but for their labels. Prices and editions; of settings, only the keepers' signatures were read. No new forger attacked the short proof's messages, as opposed to its witness: its own were run, and reading suggested no other.
