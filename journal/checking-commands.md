# Every replica checks every command

In version 1 the replica that proposed a command had verified it, and the others believed it. Any follower can make itself leader,
so one replica of five could deal a poll's whole key in the members' names, or empty the treasury. The design that we were given: signatures
are checked by everybody when a command is applied, and what needs a blob is vouched for by k replicas.

## Attacking the design on paper

Before building it, someone who had not written it looked for holes.

| Found | Done |
|---|---|
| A pushed blob was stored under the hash that its sender named, and replaced the true copy. A liar could plant a false anchor or dealing at an honest replica, which would then *honestly* attest a false share | the receiver hashes what it is sent |
| An attestation was to cover the key's digest. That does not fix the slices: a dealer can make two dealings with one key part. On a fork, a share attested in one history would be wrong in the other | it also covers each dealing's hash |
| An attestation of silence could be kept, and used just before a draw, or again after the operator was back | it is dated, lasts half the away time, and is void for an operator that has returned since |
| An operator that sends all its heartbeats to a liar is found silent by honest replicas | operators take k replicas in turn |
| No signature covers a field that a replica does not know, yet it would be copied into the batch's leaf, up to 1 MB | a command with an unknown field is refused |
| A refusal has no proof, so a liar can refuse a transfer and commit it too | it [got through](lying-replica.md) on running nodes; gateways now want k replicas' word |
| Replicas pass on whom they heard with no signature, so a liar can keep a dead operator in the draw | left, and said in SECURITY.md. Passing on the heartbeats themselves would have every replica verify every one |
| A liar can hold an attested write until the attesters have swept its blob, and then commit it. A write lives ten minutes at most, and so does an unnamed blob at least, but a network with a short retention sweeps sooner | left: it costs a poll, and one liar can stop them all |

## Where the check runs

A batch is checked against its committee, and an attestation against its job's digests, and an earlier entry of the same group may be what brings those.
Replicas group entries differently, and must give the same verdicts.

| Option | |
|---|---|
| Verify inside the rules, one at a time | simple, but under the lock that every read needs, with no batching, and every test of the rules would need real keys |
| Verify ahead, remember the verdicts, and do the misses under the lock | a replica that is catching up has large groups and misses nearly always |
| Put the committee and digests in the command, and have the rules compare them | 32 bytes a member in every batch, and two places that must agree |
| **Verify ahead; a pass is final, a failure is judged again at its turn** | chosen |

It works because a check rests only on what is written once. The one trap was a job that becomes final within a group: a replica that looked
earlier would say `BadCertificate`, and one that looked later `TooLate`. Judging failures again ends that, and a test applies one log in some thirty groupings.
A plain forgery is not looked at again until its turn, or a group of them would cost their number squared.

## Attestations in the push

Sending the question with the blob costs no round trip. Three things were weighed, and not measured apart.

- *Every peer that takes a blob verifies it.* Outside a burst all peers take it, so seven replicas would verify what three need to. Only the first k - 1 are asked.
- *The push's response waits for its proofs.* A push holds many blobs, so a share would wait behind dealings, and the 30 ms after which a push is overdue would
  send every dealing everywhere. So the header says "durable" and frees the push, and answers follow one by one.
- *A separate request* would race its blob.

## Signatures in the log

A request may have 32 KB of text, and a leaf must stay under 64 KiB, so a leaf cannot hold the signed bytes beside their meaning. Writes therefore have one
encoding, and the leaf keeps only the nonce, the expiry and the signature: 91 bytes. The price is that Protocol Buffers promise no such encoding; we name one,
and refuse the others. The signatures are in the leaf's envelope and not in the job's record, which is written at every batch and sent to every watcher.
At 6 of 11 they would have added about 4 KB to it (computed).

Each dealing's leaf entry has one hash of its slices' hashes, and not the hashes: 32 bytes in place of 1 KB at 32 members.

## Editions

A command used to carry its proposer's edition, and a replica stopped at a later one. So one upgraded replica, or one liar, stopped the rest. The field is gone. An
upgrade must be a command of its own that Q replicas vouch for; until there is one, a new field is refused by old replicas and must not be sent.
